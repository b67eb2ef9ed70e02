# An honest key that looks up one entry pays for the whole dictionary

This came with an attempt to rehearse the keys of a peer on stand-ins.

**How it showed.** 1,000 sets each hold one key whose hash is `self.vocabulary.get(self.text)`. They share a vocabulary of 5,000 words. `all_gather` had not returned after 20 s; before, the whole check took 2 s. With `[]` in place of `get` it is quick.
The time grows with the product of the two numbers, until the value is refused, so a checkpoint cannot save it.

**Found by** a reviewer of that attempt.

**Cause.** A stand-in copied its whole dictionary for `get` and `in`, and did so again for each set.

**Fix.** [The rehearsal](python_own_hash_walks_shared_lists.md) was undone. No release had it.

**Test.** `test_lookup_pays_for_whole_table` in `tests/bindings/python/keys.py`.

**Since 0.5,** [plain data refuses keys with their own hash or comparison](../plain-keys.md), which closes this kind of bug. The counting of comparisons is gone.
