# On Open MPI 4, a one-sided call with a large datatype hangs above `MPI_THREAD_SINGLE`

**How it showed.** Open MPI 4.1.4 under `sennit mpirun`, default settings, no fault, no second thread. The program asks for `MPI_THREAD_FUNNELED` or `MPI_THREAD_SERIALIZED`, as programs with OpenMP do.
Rank 0 makes one `MPI_Put` with an indexed target datatype of 2,000 blocks while rank 1 is in `MPI_Barrier`. Both hang for ever. It passes with `MPI_THREAD_SINGLE`, with 100 blocks, and before the fix that caused it.

**Found by** a reviewer of the fix that caused it, who also wrote the mend. No release had it.

**Cause.** [The fix for reordered accumulates](mpi_accumulates_are_reordered.md) waited for a long description by `MPI_Wait`, from within a poll.
At every level above `MPI_THREAD_SINGLE` Open MPI lets only the first waiter poll, and later ones sleep. Here the first was the same thread, further up its stack.

**Fix.** It loops on `MPI_Test`. That costs nothing.

**Test.** The scenario `mpi_long_datatype_hangs_with_thread_level`.
