# What happened

`sennit sim checkpoints --seed 52005786`. Nothing had been saved, and a restore returned that answer at the one rank that knew it. That rank was cut off before a replacement had heard the vote, and was written off.
The next restore threw `data_lost`, although only one machine had failed since a restore had returned.

**Cause.** A restore of a version ends with a second vote, which shows that all have their copies. A restore of nothing ended with its first, which some ranks finish before others.

**Fix.** It ends with a barrier.

**Tests.** `Checkpoints.AReplacementKnowsThatNothingWasSavedOnceARestoreHasReturned`, and `Procedure.ARestoreOfNothingReturnsOnlyOnceAllRanksHaveHeardTheVote`.

**Cost.** One barrier, in a restore that finds nothing.

**A false alarm of the same sweep.** Seed 52008743 reported a write-off without a quorum. The checker had let a machine whose only member had exited join the two sides of a cut. Such a member still counts towards a quorum there, but no longer passes news on.
