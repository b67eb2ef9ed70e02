# What happened

Two checkpoints had one [mark](unused_checkpoint_lost_without_founders.md). Every rank was replaced, and the replacements restored only one of them. For the other, `restore` returned false, although it had been saved.
[Handing marks out in turn](first_saves_share_mark.md) had made that rare, but two first saves at once still got the same when one mark was left, or when the turn had gone round.

The last mark, which is shared on purpose, had the converse fault. With 65 checkpoints or more it stayed missed for good. Once every original rank had been replaced, a new checkpoint was called `data_lost`,
although one rank had failed at a time and every checkpoint had been restored each time.

**Cause.** Meeting a checkpoint struck off its mark, as if no other could have it. For the last mark it never did.

**Fix.** Nothing depends on a mark being unique now. Each checkpoint has a serial number as well, and a vote carries a checksum of the serials under its mark, from a rank that does not miss that mark.
A replacement strikes the mark off when its own checksum is the same. The last mark is no special case in this.
Every vote also carries the checksum of all marks, so that any call tells of a destroyed checkpoint whose mark is still in use.

**Tests.** `Procedure.MeetingACheckpointSaysNothingOfAnotherThatWasFirstSavedBesideIt`, `Procedure.ReplacementsThatHaveMetManyCheckpointsMissNone`, `Procedure.AnyCallTells*` and `CheckpointModel.*`, which found both faults.

**Cost.** Three words more in the vote. The checksum has 47 bits.

Marks have since given way to [the epoch in which each checkpoint was last met](shared_mark_calls_checkpoint_lost.md). The tests are kept.
