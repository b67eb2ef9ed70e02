# Stand-ins stay in a program's caches, and later look-ups raise `_TooMuch`

This came with an attempt to rehearse the keys of a peer on stand-ins.

**How it showed.** A key's `__hash__` calls a function with `functools.lru_cache`, on a tuple of 20 pairs, and the keys share a small dictionary. `all_gather` succeeds.
Some hundreds of look-ups later, the program's own `key in keys` raises `sennit._key_costs._TooMuch`, which `except Exception` does not catch. The code before passes.

**Found by** a reviewer of that attempt.

**Cause.** The cache kept a stand-in as its key. Every later hit compared with it, and paid from the budget of a load that had long ended.

**Fix.** [The rehearsal](python_own_hash_walks_shared_lists.md) was undone. No release had it.

**Test.** `test_stand_ins_stay_in_caches` in `tests/bindings/python/keys.py`.

**Since 0.5,** [plain data refuses keys with their own hash or comparison](../plain-keys.md), which closes this kind of bug. The counting of comparisons is gone.
