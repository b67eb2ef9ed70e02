# What happened

A dataclass with slots had a subclass without, which gave a field another default. `restore` and `all_gather` silently returned that default in place of the field's value.

**Found by** [a reviewer](review-bindings.md).

**Cause.** Since [python_checkpoint_splits_shared_records](python_checkpoint_splits_shared_records.md), the reader filled any slot that a base class has. The new default hides the slot, so the value belongs in the instance's dictionary.

**Fix.** Only the slots that are not hidden count.

**Test.** The scenario `python_checkpoint_resets_field`. **Cost.** None.
