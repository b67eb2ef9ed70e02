# What happened

A holder of the key forges a key that holds a list which doubles 60 times, by references. Its class's `__hash__` walks that list, as `hash(repr(self))` would, so `all_gather` or `restore` never returned.
It takes a dataclass that the rank has imported, with a hand-written `__hash__` that walks nested containers, or such an `__eq__` that looks into objects which compare by identity, or fields with `compare=False`. Those that `dataclasses` writes are safe.

**Found by** [a reviewer](review-bindings.md), by reading, as part of [python_shared_lists_slow_keys](python_shared_lists_slow_keys.md).

**Cause.** The program's own code runs on a peer's data, and the loader did not know what that code reads.

**Fix.** Before a table is filled, its keys that hold a reference, a range or something of NumPy's or torch's are hashed as stand-ins (`_key_costs.py`). Then each is compared in that way with the keys of its hash.
A stand-in charges for each use, and passes it on to a shallow copy whose larger parts are stand-ins again. So a key pays for what its methods read, and for nothing else.
If a method fails on stand-ins, as `json.dumps` does, the key pays for all that it holds. One value may spend 32 parts for each byte of its document.
This replaces the count that guessed what `==` reads, with its cases for `compare=False`, for identity and for ranges.

**An earlier attempt** failed. The loader hashed a copy of each such key that lacked its large fields. If that raised `AttributeError`, the hash reads them, and all of them were counted.
It refused the forged key whose hash was `hash(repr(self))`. But it missed the same key if the field had a default, and one whose hash was `hash(repr(vars(self)))`.
It also refused 200 honest keys that hash the name of a table which they share.

To count every key, and not only those that collide, would refuse honest keys that share a long list and hash by a name. To limit each key by itself would still allow a time that grows with the square of the size.
A time limit cannot end a `repr` or a comparison that runs in C.

**Tests.** `tests/bugs/python_own_hash_walks_shared_lists`; `test_a_class_of_the_program_is_not_made_to_walk_what_doubles` and the next two in `tests/bindings/python/values.py`.

**Cost.** Such keys load about half as fast: a graph of 10,000 dataclasses with 100,000 edges in sets takes 4.2 s and not 1.9. Where 256 have one hash, they take 0.5 s and not 0.01.
A forgery can keep a rank busy for about 0.14 ms for each of its bytes, and take some 12 kB for each, before it is refused. An honest value is refused, and so not saved, if each of very many keys hashes the whole of a long list that they share.
So is one whose methods fail on stand-ins, if its keys lie on a cycle, share much, or collide and hold large arrays. Of 36 kinds of honest keys that were tried, none is refused, and one was before.

**Limit.** No loader that calls a program's methods can bound what they compute: `2 ** self.n` takes years for one small number. Nor is a stand-in's `type` that of its value.
[SECURITY.md](../../SECURITY.md#not-defended) says so.
