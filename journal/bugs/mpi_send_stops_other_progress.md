# A blocking MPI_Send stopped nonblocking collectives and one-sided calls

**How it showed.** One rank called `MPI_Iallreduce`, `MPI_Send` of over 16 KiB and `MPI_Wait`, and the other waited for the reduction before its `MPI_Recv`. That is a safe program, and it hung in every run. So did a send to a rank that first read the sender's window.
**Found by** a tester of the clients.

**Cause.** Open MPI's `mtl/ofi` waits for a blocking send by polling only its own queue, and a Sennit send waits for its receive.

**Fix.** While a blocking send lasts, its thread runs Open MPI's general progress before each read of the queue.

**An attempt that failed** turned the send into a nonblocking one and a wait. That [leaked datatypes](mpi_send_leaks_datatypes.md), [aborted in `MPI_Init`](mpi_preconnect_aborts_in_init.md) and [left injects out](mpi_small_sends_stop_other_progress.md).

**Test.** The scenario `mpi_send_stops_other_progress`.

**Cost.** Two stores for each blocking send, and [more with many threads](mpi_send_leaks_datatypes.md).
