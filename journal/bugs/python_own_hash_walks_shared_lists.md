# What happened

A holder of the key forges a key that holds a list which doubles 60 times, by references. Its class's `__hash__` walks that list, as `hash(repr(self))` would, so `all_gather` or `restore` never returns.
It takes a dataclass that the rank has imported, with a hand-written `__hash__` that walks nested containers, or such an `__eq__` that looks into objects which compare by identity, or fields with `compare=False`. Those that `dataclasses` writes are safe.

**Found by** [a reviewer](review-bindings.md), by reading, as part of [python_shared_lists_slow_keys](python_shared_lists_slow_keys.md).

**Cause.** The program's own code runs on a peer's data, and the loader cannot know what that code reads.

**Attempts.** One was built, and failed. The loader hashed a copy of each such key that lacked its large fields. If that raised `AttributeError`, the hash reads them, and all of them were counted.
It refused the forged key whose hash was `hash(repr(self))`. But it missed the same key if the field had a default, and one whose hash was `hash(repr(vars(self)))`.
It also refused 200 honest keys that hash the name of a table which they share.

To count every key, and not only those that collide, would refuse honest keys that share a long list and hash by a name. To limit each key by itself would still allow a time that grows with the square of the size.
A time limit cannot end a `repr` or a comparison that runs in C.

**An attempt that was undone.** A key's own `__hash__` and `==` first ran on metered stand-ins, so that it paid only for what it read. That refused this forgery and [that of arrays](python_compared_arrays_broadcast.md), at half the speed.
But a rehearsal is not the real thing. [An older hole opened again](python_numpy_hides_rehearsal_failure.md), [stand-ins stayed in a program's caches](python_stand_ins_stay_in_caches.md), and [honest keys took quadratic time](python_lookup_pays_for_whole_table.md).
Each had a small mend, but the program's methods may keep or tell a stand-in in any number of ways. A walk that chooses by `type(x) is list`, or over an array of the shape (2 ** 55, 0), still never ended.

**Test.** `test_own_hash_walks_shared_lists` in `tests/bindings/python/keys.py`.

**Since 0.5,** [plain data refuses keys with their own hash or comparison](../plain-keys.md), which closes this kind of bug. The counting of comparisons is gone.
