# `survive` lost rank 0's last update of the buffers

**How it showed.** Rank 0 died after the gradients of one step had been exchanged, and before the next `forward` had broadcast its buffers. Training went on with another rank's buffers, which held that rank's last batch in place of rank 0's.
Batch normalization's running means then differed from those of a run without faults, and with quantization the weights did too.

**Found by** a tester of the clients, as the rest of [survive_loses_rank_zeros_buffers](survive_loses_rank_zeros_buffers.md).

**Cause.** The update was computed from rank 0's batch, and had not left its process.

**Fix.** Rank 0 broadcasts those buffers ahead of the first all-reduce of a `backward` (`_buffers.py`). Ranks need not call their models alike, but they do make that call alike.
The others put the values aside. A recovery uses them for the buffers that nothing has touched since the last finished step.

**Test.** The scenario `survive_loses_last_update_of_buffers`.

**Cost.** A model with buffers makes one more broadcast in each step, and [a second of their sizes](survive_breaks_uneven_buffers.md), and keeps four more copies of them. The time was not measured.

**What remains** is [survive_loses_buffers_under_join](survive_loses_buffers_under_join.md).
