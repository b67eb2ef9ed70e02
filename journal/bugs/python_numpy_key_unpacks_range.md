# A forged set of a NumPy integer and a range exhausted memory

**How it showed.** A holder of the key forged 88 bytes: a set of a range, and a NumPy integer with the same hash. With 20 million numbers in the range, `all_gather` took 900 MB. It needed no class of the program's.
A dtype did the same as the integer. In a dataclass that compares what it does not hash, a list that doubles by references did the same as the range.

**Found by** [a reviewer](review-python-values-2.md). It is older than the fixes under review.

**Cause.** NumPy makes an array of whatever it is compared with. [The count of comparisons](python_shared_lists_slow_keys.md) left out keys without references, and took a range for one part.

**Fix.** Keys that hold a range, a dtype or a NumPy scalar are counted too. Where such keys have one hash and NumPy is among them, a range counts by its length.

**Tests.** `test_numpy_key_unpacks_range` in `tests/bindings/python/keys.py`, and `test_numpy_is_not_compared_with_what_it_would_take_long_to_unpack` in `tests/bindings/python/values.py`. Both failed before the fix.

**Cost.** Such keys are hashed twice more. Honest keys are refused if they have equal hashes, and hold both NumPy's scalars and ranges of many hundreds of numbers.
So are colliding keys that are themselves sets of colliding keys, if those hold NumPy's scalars and most of the value's bytes: each level counts the bytes again.

**Left.** [Arrays in keys](python_compared_arrays_broadcast.md).

**Since 0.5,** [plain data refuses keys with their own hash or comparison](../plain-keys.md), which closes this kind of bug. The counting of comparisons is gone.
