# What happened

Ctrl-C while `backward` waited for gradients came out as `RuntimeError: Cannot extract tensors from value`.

**Cause.** A future's value is a Python list, which torch's C++ unpacks by calling `torch._jit_internal._extract_tensors`. The handler ran in that function, and torch rewrapped its exception.

**Fix.** Importing the back end wraps that function in one of C++, which returns a list of tensors without running any Python code. The handler then runs after `backward`, as with gloo.

**Test.** `tests/bugs/torch_ctrl_c_becomes_runtime_error`. **Cost.** It relies on one more private name of torch's.
