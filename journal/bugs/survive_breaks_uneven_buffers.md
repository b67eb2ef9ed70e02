# `survive` failed if a buffer had another size on each rank

**How it showed.** A model's `forward` kept something of its batch's shape in a persistent buffer, which the loop reset after each step. If the ranks' batches differed in size, the first `backward` ended the job
with "broadcast failed", without any fault. That was a regression of [survive_loses_last_update_of_buffers](survive_loses_last_update_of_buffers.md).

**Found by** [a reviewer](review-replay.md) of that fix.

**Cause.** Each rank took the size of the added broadcast from its own buffers. DistributedDataParallel needs those to be alike only as a `forward` begins.

**Fix.** Rank 0 first tells the sizes. A rank whose own differ receives the bytes, and does not use them.

**Test.** The scenario `survive_breaks_uneven_buffers`.

**Cost.** A model with buffers makes one more broadcast in each step, of 16 bytes. A step of a small convolutional network with batch normalization takes about 30 ms on three ranks,
against 21 ms at 962aafe, which has neither the snapshots nor the broadcasts (three runs each, on a busy machine).
