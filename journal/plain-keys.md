# Which keys plain data takes

**The problem.** Loading a `dict` or a `set` hashes and compares keys that a peer chose. If a key's class has its own `__hash__` or `__eq__`, the program's
code runs on a forged value. A few kilobytes then [took years](bugs/python_own_hash_walks_shared_lists.md), and 60 kB [took 860 MB](bugs/python_compared_arrays_broadcast.md).
Eight bugs came from this, five of them from attempts to bound the cost.

| option | result |
|---|---|
| Count what `==` may come to (0.4) | It cannot know what a method reads. Two holes stayed open, and one fix refused honest keys. |
| Rehearse the methods on metered stand-ins | Half the speed, and three new bugs. It was undone. |
| Allow only the methods that `dataclasses` writes, over fields that are keys themselves | Not built. Python does not mark such methods, so telling them from hand-written ones means comparing bytecode. |
| **Refuse a key whose class has its own hash or comparison** | Chosen. The rule fits in a sentence, and the counting goes. |

**The cost.** A frozen dataclass can no longer be a key without `allow_pickle`. A named tuple can. As a value, a frozen dataclass now keeps its identity.

**What is left.** NumPy's scalars are common keys, so they stay. But NumPy makes an array of whatever it is compared with, so keys with equal hashes must be nested alike
if any key holds one. That needs no constant, and it admits honest keys with long ranges, which 0.4 refused. The check for keys that collide in the table is unchanged.

**Tests.** `tests/bindings/python/keys.py` has the eight scenarios. Those with honest keys now show the refusal, and that a pickle carries the same value.
