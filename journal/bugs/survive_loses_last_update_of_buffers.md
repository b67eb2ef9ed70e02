# `survive` can lose rank 0's last update of the buffers

**How it shows.** Rank 0 dies after the gradients of one step have been exchanged, and before the next `forward` has broadcast its buffers. Training goes on with another rank's buffers, which hold that rank's last batch in place of rank 0's.
Batch normalization's running means then differ from those of a run without faults, and with quantization the weights do too. By reading, the same happens if rank 0 lives but is a step behind,
and to a buffer that differs between the ranks and that the step has changed before the broadcast.

**Found by** a tester of the clients, as the rest of [survive_loses_rank_zeros_buffers](survive_loses_rank_zeros_buffers.md).

**Cause.** The update was computed from rank 0's batch, and has not left its process.

**Open.** The others would have to repeat a finished step, which `survive` promises not to do. Or rank 0 would have to send its buffers before each step can finish, and `survive` cannot add a collective to a loop whose ranks need not call their models alike. Neither was built.

**To avoid it,** broadcast the buffers from rank 0 between `backward` and the optimizer's step.

**Test.** `tests/bugs/survive_loses_last_update_of_buffers`.
