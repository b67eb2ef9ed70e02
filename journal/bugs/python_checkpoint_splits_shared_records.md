# What happened

A table and a list held the same dataclass, which had a `__hash__` and was not frozen. After a `restore` they held one copy each, and the job silently computed a wrong result. Version 0.3, which pickled, was right.

**Found by** a tester of what operators use.

**Cause.** Values that are slow to hash were written anew for each reference, so that a peer cannot make a huge key out of a few bytes. That is harmless only for values that cannot change.

**Fix.** Such a dataclass is shared. What is refused is a reference back to it from inside a key or a set: by the writer with `TypeError`, and by the reader as a forgery.

The tester saw more that a round trip changed, and that is kept now too: the slots that a subclass adds, NaNs as distinct keys, the sign of a NaN, and a dtype's `isalignedstruct`. So is a slot that a class without slots inherits.

**Tests.** The scenario `python_checkpoint_splits_shared_records`; `test_so_does_a_dataclass_that_has_a_hash_and_can_change` and `test_slots_nans_and_alignment_are_kept` in `tests/bindings/python/values.py`.

**Cost.** A program that has such a dataclass in a list and then in a set needs `allow_pickle`, [unless it is small](survive_dies_of_shared_key.md). The format has two new kinds, `nan` and `aligned`.

**Rejected.** Trusting a `__hash__` that the class has written itself: it may well hash the fields, and any imported class will do for a forger.
