# What happened

`broadcast` returned, and left a `bytearray` as it was. `bytes` lost the zeros at its end, there and in `all_gather`.

**Cause.** Only an `ndarray` was used in place. NumPy made `bytes` a string, which has no trailing zeros.

**Fix.** Every buffer is viewed as an array of its items. Memory that cannot be overwritten, such as a read-only array or a tensor, is refused on all ranks but the root. Strings that NumPy would cut are refused.

**Test.** Three tests in `tests/bindings/python/collectives.py`. **Cost.** `all_gather(bytes)` gives rows of `uint8`, and a read-only array is no longer copied.
