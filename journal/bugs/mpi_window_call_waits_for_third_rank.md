# A one-sided call that names a live rank waits for ever for a silent one

**This bug is open.** On Open MPI 4, each of these calls named a rank that was well, and waited for as long as a third was paused. Nothing is lost. **Found by** a second tester of the plug-in.

- `MPI_Win_unlock`, while the third rank held the target's lock.
- `MPI_Win_flush` under `MPI_Win_lock_all`, after a put to the third rank, which had not yet granted its lock.
- A large `MPI_Put` after `MPI_Win_start`, while the third rank had not yet posted.

**Cause.** [A call that names a rank watches only that one](mpi_flush_outlasts_silent_target.md). But `osc/pt2pt` waits for all the grants of an epoch together, and an origin does not know who holds the lock that it wants.

**Why it is not fixed.** Each such call could watch its whole window. Then a flush whose target computes for long would end the job for the pause of a rank that it does not need. That way was weighed, and not tried.

**Test.** `tests/bugs/mpi_window_call_waits_for_third_rank`, which is expected to fail.
