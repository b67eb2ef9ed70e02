# What happened

A peer's Python value with an array of shape `[-1]` and elements of size 0 killed the rank with `SIGFPE`. A generator of random documents found it in seconds. A tensor with 30,000 dimensions took 2 s to load, which grew with the square.

**Cause.** The check of an array's size passed, since both sides were 0. NumPy takes -1 for as many elements as fit, and divides by their size.

**Fix.** No length may be negative, and a tensor has at most 64 dimensions, as an array has.

**Tests.** `test_a_negative_length_crashes_nothing` in `tests/bindings/python/values.py`, and the test of a forged tensor in `tests/bindings/torch/states.py`. After the fix 1.6 million more documents raised nothing but `ValueError`, and none took a millisecond.

**Cost.** None.
