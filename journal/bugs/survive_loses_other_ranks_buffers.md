# `survive` keeps only rank 0's buffers

**How it shows.** Between two steps each rank has its own running means of batch normalization. A loop may read them there: it validates through the bare model, or averages them over the ranks.
If that is repeated after a failure, it silently gives another result. The weights differ too if a scheduler or an early stop follows from it. The snapshots did not cause this.

**Found by** [a reviewer](review-replay.md) of the snapshots.

**Cause.** A recovery gives all ranks one state, and a new DistributedDataParallel gives them rank 0's buffers in any case. A lost rank's own have never left its process.

**Why it stayed open in 0.4.** No fix can be whole. A rank may change its buffers after its last communication in a step, as by a `forward` of the bare model, and be lost with them. A counted step is not repeated, so nobody can make them again.

**An attempt that failed.** All ranks gathered each other's buffers ahead of the gradients, and each took its own back once the new DistributedDataParallel had been made. That needs a patch of torch's constructor, and
each rank receives every rank's buffers in each step. The test's loop became exact. With one `forward` of the bare model after the step it was still silently wrong, and
[buffers of uneven size](survive_breaks_uneven_buffers.md) would have needed more. It was not kept.

**To avoid it,** validate through DistributedDataParallel, which first broadcasts rank 0's.

**Test.** The scenario `survive_loses_other_ranks_buffers`.

**Fixed in 0.5,** where [the loop says where it may go on](../commits.md). The scenario of this name in `tests/bindings/torch/survive/scenarios` passes.
