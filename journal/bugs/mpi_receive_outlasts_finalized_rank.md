# What happened

**This bug is open.** An MPI receive names a rank that then calls `MPI_Finalize` and exits. The receive waits for ever, though P4 says that it fails within 10 s. Nothing is lost, and MPI calls a program that waits for it erroneous.

**Cause.** [It is left posted on purpose](mpi_finalize_aborts_listening_rank.md): a correct program may test such a receive for as long as it likes, and then cancel it.

**Why it is not fixed.** A provider sees the same calls from both programs, a posted receive and polls of the queue, until the correct one cancels. Failing the receive after any delay ends the correct programs that cancel later than that.
An exit without `MPI_Finalize` can be told apart, and [does fail it](failed_rank_leaves_receive_waiting.md).

**Not tried.** Wrapping each MPI library's blocking receive would end `MPI_Recv`, but not a loop around `MPI_Test`.

**Test.** `tests/bugs/mpi_receive_outlasts_finalized_rank`, which is expected to fail.
