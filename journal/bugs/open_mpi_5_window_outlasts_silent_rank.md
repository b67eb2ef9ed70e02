# On Open MPI 5, calls on a window wait for ever for a silent rank

**Open in part.** With Open MPI 5.0.7, rank 1 was paused. Rank 0 was still waiting 25 s later in `MPI_Win_wait`, in `MPI_Win_start`, in a loop of `MPI_Win_test`, and in `MPI_Win_lock` of a lock that rank 1 held.
A put to the silent rank, a fence and `MPI_Win_free` end the job in time. Nothing is lost. **Found by** a tester of the clients.

**Cause.** `osc/rdma` spins on its own memory for the peer's atomic, so nothing that is pending names the peer. `AwaitedRanks` serves only version 4's `osc/pt2pt`.

**Fix.** `MPI_Win_start` and `MPI_Win_wait` now watch their groups, as on version 4, and [at the same cost](mpi_whole_window_call_ends_job_for_bystander.md).

**What is left.** A lock's word does not say who holds it, and `MPI_Win_test` waits for nothing. Over `btl tcp` the wait for the lock outlasts its holder too. By the code, under ULFM a failed watch does not end the spinning either.

**Tests.** `open_mpi_5_epoch_outlasts_silent_rank`, and the scenario of this name, which is expected to fail.
