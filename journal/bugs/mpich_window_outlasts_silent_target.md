# MPICH's calls on a window wait for ever for a rank that falls silent

**This bug is open.** On MPICH 4.0.2, `MPI_Win_unlock`, `MPI_Win_wait` and a wait for `MPI_Rget` went on for as long as their target was paused, if the pause began while it computed. Nothing is lost.
`MPI_Put` with `MPI_Win_flush` under a lock that is already held did not wait. **Found by** a tester of the clients.

**Cause.** As [in Open MPI 4](mpi_flush_outlasts_silent_target.md): the answer comes to a receive from any rank, so nothing names the target.

**Why it is not fixed.** MPICH has no table of calls that the plug-in could wrap. A backtrace would show that a thread is in such a call, but not for which rank it waits. That way was weighed, and not tried.

By its source, Open MPI 4 still has two such cases: a rank of another `MPI_COMM_WORLD`, and a rank that falls silent within `MPI_Win_fence` after it has told how much it sent. Neither was tried.

**Test.** `tests/bugs/mpich_window_outlasts_silent_target`, which is expected to fail. It needs an MPICH with `ch4:ofi`, which CI does not have.
