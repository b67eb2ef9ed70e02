# Forged keys that held a column and a row exhausted memory

**How it showed.** A holder of the key forges a set of two dataclasses with one hash. One holds an array of the shape (N, 1), and the other one of (1, N). With 60 kB, `all_gather` took 860 MB before it raised `ValueError`, and that grows with the square.
An array against a long range does the same with 200 bytes, and so do two arrays whose elements take no room. It takes a dataclass that the rank has imported, and whose `==` compares a field that its hash leaves out.

**Found by** [a reviewer](review-python-values-2.md), who was given it as a lead. It is older than the fixes under review.

**Cause.** NumPy broadcasts the two sides of `==`. [The count of comparisons](python_shared_lists_slow_keys.md) added their sizes, and left out keys that hold an array but no reference.

**Fix.** Keys with one hash are [first compared as stand-ins](python_own_hash_walks_shared_lists.md), by their own `==`. So only arrays that it really reaches are paid for.
Two arrays cost the size of their broadcast. An array against anything else costs the product of their sizes. Torch's tensors count as arrays.

**Rejected.** To multiply the sizes of all colliding keys would refuse honest ones that each hold an array and have the coordinates -1 and -2.

**Tests.** `tests/bugs/python_compared_arrays_broadcast`; `test_numpy_broadcasts_nothing_large` and the next in `tests/bindings/python/values.py`.

**Cost.** That of the other fix.
