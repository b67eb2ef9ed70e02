# What happened

A holder of the key forges a set of two dataclasses with one hash. Each holds a list that doubles 60 times, by references. Python compares the two, and `all_gather` or `restore` never returned.
It takes a dataclass that the rank has imported, and whose hash leaves out a field that its `==` compares.

**Found by** [a reviewer](review-bindings.md).

**Cause.** A key may refer back to a list, since a list cannot be hashed. But it can be compared, and a class's own `__hash__` may walk it too.

**Fix.** Before a table is built, its keys that hold a reference are grouped by hash. Those that share a hash are counted, each part as often as it is referred to. All of them in one value may be as large as its data, and 100 parts more for each reference.
A key without references is paid for by its own bytes, and bounds every comparison that it is in, [unless NumPy makes that](python_numpy_key_unpacks_range.md). To refuse all such references would have refused honest keys that share lists.

**Tests.** `test_shared_lists_slow_keys` in `tests/bindings/python/keys.py`, and two in `tests/bindings/python/values.py`.

**Cost.** A key that holds a reference is hashed twice more. An honest value is refused, and so not saved, if keys with equal hashes lie on a cycle that `==` would follow, or if many of them share a long list.

**Left.** [A `__hash__` that itself walks the lists](python_own_hash_walks_shared_lists.md).

**Since 0.5,** [plain data refuses keys with their own hash or comparison](../plain-keys.md), which closes this kind of bug. The counting of comparisons is gone.
