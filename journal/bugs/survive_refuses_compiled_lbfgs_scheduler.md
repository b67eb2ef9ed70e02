# A scheduler for LBFGS and `torch.compile` end the survivors

**Found by** an independent test of 2399fb2c, made by a model. The bug came with that commit.

**How it showed.** `train` made a scheduler for LBFGS, and then called `torch.compile`. After one kill, the job ended with an error about `state.optimizer.step`, which the program had never set.

**Cause.** A process's first `torch.compile` wraps `step` in that class. The scheduler's wrapper then no longer wraps the class's method, and passes for the program's. The next call's scheduler wraps the new method, so the wrapper seems to be missing.

**Why it stayed open at first.** No fix was tried. To undo the commit would bring back [wrong weights](../methods-of-train.md), which are worse.

**Fix.** A scheduler's wrapper of a function that the class's method now wraps is no method of the program. The job is exact.

**Test.** The scenario of this name.
