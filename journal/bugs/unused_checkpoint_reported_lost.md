# What happened

A checkpoint that was made after a recovery, and never saved, was `data_lost` after the next crash.

**Cause.** A store knew its history only if it was made in epoch 0.

**Fix.** It does if its process has been in the job since the start, since no save can have happened without that process. That rule has since given way to [one that needs no founder](unused_checkpoint_lost_without_founders.md).

**Tests.** `Procedure.FoundersKnowThatACheckpointWhichTheyMadeLateWasNeverSaved`, and the reproduction. **Cost.** None.
