# What happened

**This bug is open.** An `MPI_Irecv`, or any receive of MPICH's, names a rank that then calls `MPI_Finalize` and exits. It waits for ever, though P4 says that it fails within 10 s. Nothing is lost, and MPI calls a program that waits for it erroneous.
[Open MPI's `MPI_Recv` now fails](mpi_recv_waits_for_finalized_rank.md).

**Cause.** [It is left posted on purpose](mpi_finalize_aborts_listening_rank.md): a correct program may test such a receive for as long as it likes, and then cancel it.

**Why the rest is not fixed.** For a program that polls, no fix is possible. The test's own program is a correct one: it tests for 14 s, and then cancels. Up to that moment it makes the same calls as one that tests for ever,
so whatever ends the one aborts the other, and a master that keeps a receive for each of its workers is such a program. `MPI_Wait` is no proof either, since another thread may cancel.
An exit without `MPI_Finalize` can be told apart, and [does fail it](failed_rank_leaves_receive_waiting.md).

**Ways that were weighed for MPICH's `MPI_Recv`,** whose context is on the heap:

- A backtrace at each post would tell, and would be paid for by every message.
- A backtrace only once the peer has closed shows that the thread is in `MPI_Recv`, but not that this is the call which posted the receive. It may be waiting for a rank on its own machine, which MPICH reaches without libfabric.

**A way that was weighed, and not tried, for Open MPI's `MPI_Wait`.** Without `MPI_THREAD_MULTIPLE` nobody can cancel meanwhile, and the plug-in could take the call over in `ompi_request_functions`. It would need the layout of Open MPI's requests,
and a new call of the library that changes a posted receive. It would help only between worlds, since `MPI_Finalize` waits for the ranks of its own.

**Test.** `tests/bugs/mpi_receive_outlasts_finalized_rank`, which is expected to fail.
