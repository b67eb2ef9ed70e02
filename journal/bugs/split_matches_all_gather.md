# A `split` on one rank matches an `all_gather` on the others

**How it showed.** Rank 0 calls `world.split(7)`, while the others call `world.all_gather` with a struct of 8 bytes. All succeed: the others get rank 0's colour and key as its value, and rank 0 reads their values as colours.
With a struct of 12 bytes all get `invalid_argument`. By reading, a checkpoint's first call of an epoch, which is a split, matches a program's own `split` too.

**Found by** a tester of the core.

**Cause.** `split` ran a plain `all_gather` of an opaque type of 8 bytes.

**Fix.** That type has an identity of its own, which is part of the call's signature on the wire. The honest ranks of the fuzz target `groups` now send it too.
A checkpoint's first call of an epoch is a split with the colour 0, and still matches one of the program's.

**Test.** The scenario `split_matches_all_gather`.
