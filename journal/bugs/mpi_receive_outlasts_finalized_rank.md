# What happened

**This bug is open.** An `MPI_Irecv`, or any receive of MPICH's, names a rank that then calls `MPI_Finalize` and exits. It waits for ever, though P4 says that it fails within 10 s. Nothing is lost, and MPI calls a program that waits for it erroneous.
[Open MPI's `MPI_Recv` now fails](mpi_recv_waits_for_finalized_rank.md), and so do [Open MPI 4's `MPI_Wait` and `MPI_Waitall`](mpi_wait_waits_for_finalized_rank.md).

**Cause.** [It is left posted on purpose](mpi_finalize_aborts_listening_rank.md): a correct program may test such a receive for as long as it likes, and then cancel it.

**Why the rest is not fixed.** For a program that polls, no fix is possible. The test's own program is a correct one: it tests for 14 s, and then cancels. Up to that moment it makes the same calls as one that tests for ever,
so whatever ends the one aborts the other, and a master that keeps a receive for each of its workers is such a program. With `MPI_THREAD_MULTIPLE`, `MPI_Wait` is no proof either, since another thread may cancel.
An exit without `MPI_Finalize` can be told apart, and [does fail it](failed_rank_leaves_receive_waiting.md).

**Ways that were weighed or tried for MPICH's `MPI_Recv`,** whose context is on the heap:

- A backtrace at each post would tell, and would be paid for by every message.
- A backtrace only once the peer has closed shows that the thread is in `MPI_Recv`, but not that this is the call which posted the receive. It may be waiting for a rank on its own machine, which MPICH reaches without libfabric.
  This was built: a thread that polled within `MPI_Recv` let its last receive fail. On MPICH 4.0.2 a receive from a rank that had finalized then ended the job at once. But so did a correct program,
  which had an `MPI_Irecv` posted for that rank, waited in `MPI_Recv` for a neighbour, and was going to cancel the first (`MPIR_CVAR_ODD_EVEN_CLIQUES=1` arranges that on one machine). It was taken back.

**What else is left.** `MPI_Waitany` and `MPI_Waitsome` may end by another request, after which the program can cancel. A persistent receive keeps its context elsewhere in its request. The waits of Open MPI 5 are not taken over.

**Over TCP.** With Open MPI's `pml ob1` and `btl tcp`, the scenario's receive stays pending too.

**Test.** The scenario `mpi_receive_outlasts_finalized_rank`, which is expected to fail.
