# MPICH's calls on a window wait for ever for a rank that falls silent

**This bug is open.** On MPICH 4.0.2, `MPI_Win_unlock`, `MPI_Win_wait` and a wait for `MPI_Rget` went on for as long as their target was paused, if the pause began while it computed. Nothing is lost.
`MPI_Put` with `MPI_Win_flush` under a lock that is already held did not wait. **Found by** a tester of the clients.

**Cause.** As [in Open MPI 4](mpi_flush_outlasts_silent_target.md): the answer comes to a receive from any rank, so nothing names the target.

**Why it is not fixed.** MPICH has no table of calls that the plug-in could wrap. A backtrace shows that a thread is in such a call, but not for which rank or window it waits.

**Attempt.** A thread that found its queue empty took a backtrace every 100 ms. Within `MPI_Win_unlock` or `MPI_Win_wait` it watched every rank of the job. The wait for a silent rank then ended the job in time.
But so did a correct job of eight, in which two ranks had a window and one of them computed for 13 s: the other six had finalized and exited, which MPICH allows at once, and one of those was taken for dead.
That is worse than the hang, so it was taken back. It could not have served `MPI_Rget` either, whose wait looks like any other.

**What is left to try** is to redirect the program's own imports of the calls on windows, which would give the window and the rank. That misses programs that are linked statically, needs the address of each rank of a window,
and is a second set of wrappers, which CI could not run. It was not built.

By its source, Open MPI 4 still has two such cases: a rank of another `MPI_COMM_WORLD`, and a rank that falls silent within `MPI_Win_fence` after it has told how much it sent. Neither was tried.

**Over TCP.** With MPICH 5.0.2 and libfabric's `tcp`, both of the scenario's calls were still waiting after 22 s.

**Test.** The scenario `mpich_window_outlasts_silent_target`, which is expected to fail. It needs an MPICH with `ch4:ofi`, which CI does not have.
