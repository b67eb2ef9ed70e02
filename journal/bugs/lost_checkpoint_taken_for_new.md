# What happened

A checkpoint was saved, and then all its keepers were replaced, one after the other. The replacements made their `Checkpoint` only after the last recovery. `restore` returned false, so the job began from scratch without knowing of its loss.

**Cause.** If all stores had been made in the present epoch, the checkpoint was taken for a new one.

**Fix and cost.** See [unused_checkpoint_lost_without_founders](unused_checkpoint_lost_without_founders.md).

**Test.** The scenario `lost_checkpoint_taken_for_new`, with `recover` and with `refresh`.
