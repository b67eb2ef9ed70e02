# Forged keys that hold a column and a row exhaust memory

A holder of the key forges a set of two dataclasses with one hash. One holds an array of the shape (N, 1), and the other one of (1, N). With 60 kB, `all_gather` took 860 MB before it raised `ValueError`, and that grows with the square.
An array against a long range does the same with 200 bytes, and so do two arrays whose elements take no room. It takes a dataclass that the rank has imported, and whose `==` compares a field that its hash leaves out.

**Found by** [a reviewer](review-python-values-2.md), who was given it as a lead. It is older than the fixes under review.

**Cause.** NumPy broadcasts the two sides of `==`. [The count of comparisons](python_shared_lists_slow_keys.md) adds their sizes, and leaves out keys that hold an array but no reference.

**Ways that were weighed,** and not built. To multiply the sizes would refuse honest keys that each hold an array and have the coordinates -1 and -2, as in [python_honest_keys_refused](python_honest_keys_refused.md).
To tell those apart, the loader would have to walk each pair of keys in step, as every class's `==` would.

**An attempt that was undone** [rehearsed the comparison on stand-ins](python_own_hash_walks_shared_lists.md).

**Test.** `test_compared_arrays_broadcast` in `tests/bindings/python/keys.py`.

**Since 0.5,** [plain data refuses keys with their own hash or comparison](../plain-keys.md), which closes this kind of bug. The counting of comparisons is gone.
