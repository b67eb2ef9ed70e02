# A one-sided call that names a live rank waits for ever for a silent one

**This bug is open.** On Open MPI 4, each of these calls named a rank that was well, and waited for as long as a third was paused. Nothing is lost. **Found by** a second tester of the plug-in, and the last by the author of the attempt.

- `MPI_Win_unlock`, while the third rank held the target's lock. This one [is fixed](mpi_whole_window_call_ends_job_for_bystander.md): the target watches the holder.
- `MPI_Win_flush` under `MPI_Win_lock_all`, after a put to the third rank, which had not yet granted its lock.
- A large `MPI_Put` after `MPI_Win_start`, while the third rank had not yet posted.
- `MPI_Get` and `MPI_Compare_and_swap` on the rank's own window, in place of that flush.

**Cause.** [A call that names a rank watches only that one](mpi_flush_outlasts_silent_target.md). But `osc/pt2pt` waits for all the grants of an epoch together, and an origin does not know who holds the lock that it wants.

**Attempt.** Each such call watched its whole window once it had waited for 100 ms. All five calls then ended the job. That was undone, since
[it also ended right programs for the pause of a rank that they did not need](mpi_window_call_ends_job_for_bystander.md).
It also made each rank that had waited open a session with every rank of its window: among 96 ranks there were 7,104 in place of 510. With 256 ranks on four cores, three rounds of such waits took 4.1 s in place of 0.9.

**Weighed.** Ending a job without ULFM as soon as any rank is silent would close this bug and its kin in [MPICH](mpich_window_outlasts_silent_target.md) and [Open MPI 5](open_mpi_5_window_outlasts_silent_rank.md). But it is that attempt for every program:
a rank that is paused for 13 s while nobody needs it would end the job, which three scenarios forbid. It was not built.

**Over TCP.** With `pml ob1` and `btl tcp`, the scenario's five calls were all still waiting after 22 s.

**Test.** The scenario `mpi_window_call_waits_for_third_rank`, which is expected to fail.
