# A new checkpoint was called lost in a job that had many

**How it showed.** A job had 64 saved checkpoints, and a failure interrupted the first save of another. The ranks were replaced one at a time, and restored all 65 each time. `restore` of a new checkpoint then threw `data_lost`, although nothing had been lost.
A model of such jobs met that in 95 of 90,000 runs, all with 61 checkpoints or more. **Found by** a reviewer of [the fix before](shared_mark_hides_loss.md), with that model.

**Cause.** A replacement learned that it missed no checkpoint by comparing a checksum of those that it had with another rank's. The two differ whenever either is in the middle of a first save, has one that was interrupted, or has destroyed one first.
With few checkpoints each had a mark of its own, which made up for that.

**Fix.** Marks, serial numbers, turns and checksums are deleted. Each checkpoint notes the latest epoch in which all ranks are known to have heard its version. A process that misses none tells the others the oldest of these, in each vote, in the view
of the next epoch, and in its rank's record. A replacement misses none once that is no earlier than the epoch in which it came. The number only grows, and any rank's is true, so nothing has to agree.

**An attempt before it** left the voting checkpoint out of the checksum. That mended the case above, and left 25 of 150,000 runs, in which calls of several checkpoints overlapped.

**Tests.** The scenario `shared_mark_calls_checkpoint_lost` and `Procedure.AFirstSaveThatWasDroppedIsNotMissedAmongManyCheckpoints` fail without the fix. `CheckpointChurn.*` is the model: 90,000 runs find nothing now.
It finds a loss that goes unreported if a checkpoint counts as met one step too early, or if the barrier below is left out. `checkpoint_size_overflows_heap` alters the same field as before, at its new place.

**Cost.** A save that is its checkpoint's first call after a recovery, with no restore before it, has one more barrier, which runs beside its exchange of sizes. The vote has four words fewer.
That fix could still leave a replacement unsure if the first calls of two checkpoints overlapped. Names have since replaced its epochs, and a name's vote depends on no other checkpoint. `CheckpointModel.NorDoesAnyIfTheFirstCallsOfAnEpochOverlap` overlaps all first restores of each epoch, and finds no needless `data_lost`.
