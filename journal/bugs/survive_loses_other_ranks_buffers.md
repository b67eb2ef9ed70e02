# `survive` keeps only rank 0's buffers

**How it shows.** Between two steps each rank has its own running means of batch normalization. A loop may read them there: it validates through the bare model, or averages them over the ranks.
If that is repeated after a failure, it silently gives another result. The weights differ too if a scheduler or an early stop follows from it. The snapshots did not cause this.

**Found by** [a reviewer](review-replay.md) of the snapshots.

**Cause.** A recovery gives all ranks one state, and a new DistributedDataParallel gives them rank 0's buffers in any case. A lost rank's own have never left its process.

**Open.** Every rank would have to send its buffers to another in each step, and get them back after the new DistributedDataParallel has been made. That was not built.

**To avoid it,** validate through DistributedDataParallel, which first broadcasts rank 0's.

**Test.** `tests/bugs/survive_loses_other_ranks_buffers`.
