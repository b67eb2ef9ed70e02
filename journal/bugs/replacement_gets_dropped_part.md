# After a shrink, a replacement could restore the part of a rank that was dropped

**How it showed.** Four ranks saved, the job went on without rank 1, and the process that had been rank 2 was killed before the next save. Its replacement's buffers were filled from part 1, and part 2 was inherited by another rank.
**Found by** a tester of the core, from reading.

**Cause.** A survivor knew its part. A replacement took the one after that of the rank before it, which is a guess once the job has shrunk. The simulator's checker excused that case.

**Fix.** A copy names the slot that saved it, and its holders report whether the job has dropped that slot. The other parts go to the ranks in order. No rank remembers a part of its own any more.

**Test.** `Checkpoint.AReplacementInAJobThatHasShrunkGetsItsPredecessorsPart`. The simulator and `CheckpointChurn` now demand the right part of every rank.

**Cost.** The header of a copy has 24 bytes, and not 16. The flags of a holding have changed.
