# What happened

Two checkpoints were saved for the first time at once, each by a thread of its own. Every rank was then replaced, and the replacements restored only the first.
For the second, `restore` returned false, so the job began from scratch without knowing of its loss.

**Cause.** Each save took the lowest [mark](unused_checkpoint_lost_without_founders.md) that was free at its vote, so both took the same. Meeting one checkpoint then struck off both.

**Fix.** A checkpoint that has never been saved chooses its mark in its first call of an epoch. Those calls split the job's group, and so cannot overlap. Marks are handed out in turn, and the vote agrees on whose turn it is.

A vote also leaves out the checkpoint's own mark now. A first save that was interrupted and dropped could stay missed for good, so that a new checkpoint was called lost in a job that had never saved any.

**Tests.** The scenario `first_saves_share_mark`, `Procedure.AFirstSaveThatWasDroppedIsNotMissed`.

**Cost.** A word more in the vote. Two checkpoints can still come to share a mark, which [no longer hides a loss](shared_mark_hides_loss.md).

Marks have since given way to [the epoch in which each checkpoint was last met](shared_mark_calls_checkpoint_lost.md). The tests are kept.
