# An all-gather into a tensor that `backward` needed gave wrong gradients

Found by a model that tested Python's collectives. gloo raises there.

**Cause.** The output was written through a pointer, which moves no version.

**Fix.** The version moves in the calls in which gloo's does, as seen on 1.13 and 2.13: all-gathers, gathers, reduce-scatters, `all_to_all` and `all_reduce_coalesced`. Moving it in `all_reduce` too would break autograd functions that reduce their input in place. A `reduce` now also gives its future the tensor on every rank.

**Test.** `calls.py`.
