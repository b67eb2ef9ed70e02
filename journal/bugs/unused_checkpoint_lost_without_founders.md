# What happened

Every original rank had been replaced before the job made a checkpoint. A rank crashed before its first save or restore, and `restore` threw `data_lost`, although nothing had been saved.
The converse was [lost data](lost_checkpoint_taken_for_new.md).

**Cause.** Every rank's store is empty both for a new checkpoint and for one whose keepers have all died. The ranks guessed from the epochs in which their stores had been made.

**Fix.** The guess is gone. A checkpoint gets a mark at its first save, and each process has a `Ledger` of the marks that are open. A replacement is given them, and strikes each off when it meets that checkpoint in a save or a restore.
If some rank has none left, an empty checkpoint is new. With `survive` the marks travel in the votes for the next epoch and in its view, so they come with the admission itself.
Without it they are in the rank's record, since no save can succeed between a rank's death and its restart. Under other launchers than `sennit run` rank 0 cannot restart, and so knows.

**Tests.** The scenario `unused_checkpoint_lost_without_founders`, **which was extended** by six trials, and `Procedure.ReplacementsTell*`, `Procedure.ACheckpointThatNoReplacementHasMet*` and `Procedure.CheckpointsThatHaveBeenDestroyed*`.
The simulator carries the marks too. The fuzzer of saves no longer excuses "nothing was saved".

**Cost.** A word more in a save's first vote, three in a report, and one in a view. And checkpoints have no names. So once a saved one has lost all its keepers, `restore` throws `data_lost` for any that has never been saved or restored
by the present ranks: [the same calls are made](new_checkpoint_taken_for_lost.md) if it is the lost one. A program avoids that by destroying a checkpoint that it has done with, where replacements will not restore it.
The answer is also `data_lost` if every rank of a job without `survive` has restarted without its record, as behind a wrapper that closes descriptors.

**Rejected.** Passing the marks on in the barrier that begins an epoch needs no change to the membership, but leaves a replacement without them if that barrier fails. Counting saves cannot tell two checkpoints apart.

Marks have since given way to [the epoch in which each checkpoint was last met](shared_mark_calls_checkpoint_lost.md). The tests are kept.
