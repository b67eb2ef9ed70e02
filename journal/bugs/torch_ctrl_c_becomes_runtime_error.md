# What happened

Ctrl-C while `backward` waited for gradients came out as `RuntimeError: Cannot extract tensors from value`. At random moments of a small model's step, half of all signals came out as some `RuntimeError`.
In a loop of small all-reduces, 21 of 400 were lost altogether.

**Cause.** Python runs a handler in whatever Python code comes next. Amid `backward` that is the back end, or the function with which torch unpacks a future, and torch's engine keeps only the text of their exceptions.
The lost ones fell into `Work.__del__`, whose exceptions Python ignores.

**Fix.** Importing the back end wraps `torch.autograd.backward`. While that runs, a handler that would interrupt the back end is put off until it returns, which is when it runs with gloo. The program's own hooks are interrupted
as before. The finalizer is called from C++, which repeats it if it is interrupted and raises the exception afterwards.

**Failed attempts.** Unpacking futures in C++ mended only the reproduction. Calling every method of the back end through C++ still left 52 of 400: pybind11 runs handlers while it looks for an override.

**Test.** `Torch.WhatASignalsHandlerRaisesComesOutAsItIs` sends 300 signals at random moments. **Cost.** Each `backward` replaces and restores the handlers, at six system calls for each.
