# NumPy drops an error of the rehearsal, and the `==` that `dataclasses` writes runs for years again

This came with an attempt to rehearse the keys of a peer on stand-ins.

**How it showed.** A holder of the key forges 40 kB: two keys with one hash, each with an array of objects that holds a list 400 levels deep, and then a list that doubles 60 times. `all_gather` never returns. Before, it raised `ValueError` within a second.

**Found by** a reviewer of that attempt.

**Cause.** Stand-ins take several frames for each level, so comparing them raised `RecursionError`. NumPy 1.24 drops that, and answers "unequal". So the rehearsal ended cheaply where the real `==` went on.

**Fix.** [The rehearsal](python_own_hash_walks_shared_lists.md) was undone. No release had it.

**Test.** `test_numpy_hides_rehearsal_failure` in `tests/bindings/python/keys.py`.

**Since 0.5,** [plain data refuses keys with their own hash or comparison](../plain-keys.md), which closes this kind of bug. The counting of comparisons is gone.
