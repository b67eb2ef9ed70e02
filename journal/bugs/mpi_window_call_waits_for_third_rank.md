# A one-sided call that named a live rank waited for ever for a silent one

**How it showed.** On Open MPI 4, each of these calls named a rank that was well, and waited for as long as a third was paused. Nothing was lost. **Found by** a second tester of the plug-in, and the last by the author of the fix.

- `MPI_Win_unlock`, while the third rank held the target's lock.
- `MPI_Win_flush` under `MPI_Win_lock_all`, after a put to the third rank, which had not yet granted its lock.
- A large `MPI_Put` after `MPI_Win_start`, while the third rank had not yet posted.
- `MPI_Get` and `MPI_Compare_and_swap` on the rank's own window, in place of that flush.

**Cause.** [A call that named a rank watched only that one](mpi_flush_outlasts_silent_target.md). But `osc/pt2pt` waits for all the grants of an epoch together, and an origin does not know who holds the lock that it wants.

**Fix.** Each such call watches its whole window once it has waited for 100 ms, as those that name no rank did already. One wrapper now serves most of them, and the last two calls have it too.

**Test.** `tests/bugs/mpi_window_call_waits_for_third_rank`. All five calls went on waiting before the fix.

**Cost.** If a target computes for over 9 s while a call waits for it, a pause as long of any rank of the window ends the job, though the call may not need that rank.
And a rank whose call has waited for 100 ms opens a session with every rank of the window. With 96 ranks on four cores, of which half waited 200 ms for a neighbour 40 times, there were 7,104 sessions in place of 510,
and the job took 9.1 to 9.2 s in place of 8.4 to 8.9. Larger jobs were not run. A first version took 10.9 to 17.5 s, since it waited for each canceled receive before it canceled the next.
