# On Open MPI 5, calls on a window wait for ever for a silent rank

**Open.** With Open MPI 5.0.7, rank 1 was paused. Rank 0 was still waiting 25 s later in `MPI_Win_wait`, in `MPI_Win_start`, in a loop of `MPI_Win_test`, and in `MPI_Win_lock` of a lock that rank 1 held.
A put to the silent rank, a fence and `MPI_Win_free` end the job in time. Nothing is lost. **Found by** a tester of the clients.

**Cause.** `osc/rdma` spins on its own memory for the peer's atomic, so nothing that is pending names the peer. `AwaitedRanks` serves only version 4's `osc/pt2pt`.

**No fix was attempted.** The calls of `osc/rdma` would have to be wrapped in the same way, and made safe for threads, which that component allows.

**Test.** The scenario `open_mpi_5_window_outlasts_silent_rank`, an expected failure. It needs `OPEN_MPI_5` to name an Open MPI 5.
