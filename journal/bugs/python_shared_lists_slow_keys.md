# What happened

A holder of the key forges a set of two dataclasses with one hash. Each holds a list that doubles 60 times, by references. Python compares the two, and `all_gather` or `restore` never returns.
It takes a dataclass that the rank has imported, and whose hash leaves out a field that its `==` compares.

**Found by** [a reviewer](review-bindings.md).

**Cause.** A key may refer back to a list, since a list cannot be hashed. But it can be compared, and a class's own `__hash__` may walk it too.

**Open.** No fix was built. To refuse such references would refuse honest values, such as the nodes of a graph that are keys and share lists. To refuse only keys with equal hashes would miss a `__hash__` that walks the list.

**Test.** `tests/bugs/python_shared_lists_slow_keys`.
