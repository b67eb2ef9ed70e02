# MPI_Win_flush waited for ever if its target fell silent after the request had landed

**How it showed.** On Open MPI 4, a rank called `MPI_Put` and `MPI_Win_flush` while the target computed. The target was then paused, and the flush waited for as long as that lasted. **Found by** a tester of the clients.
So did unlocks, a second lock, `MPI_Win_complete`, `MPI_Win_wait`, and a large or request-based transfer that waits for its lock.

**Cause.** `osc/pt2pt` keeps receives from any rank posted. The request's send completes at once, and the answer comes to such a receive too. So nothing pending named the target.

**Fix.** The plug-in wraps those calls. One that has waited for 100 ms gets a receive from each rank that it may be waiting for (`awaited_ranks.hpp`), whose failure ends the job. They are canceled as the call returns.

**A way that was weighed** was to watch each peer for some time after a send to it. That would cost every send, end jobs in which nobody waits, and miss `MPI_Win_wait`, which sends nothing.

**Test.** The scenario `mpi_flush_outlasts_silent_target` has ten such calls, which all went on waiting before the fix. A right program waits each of them out, and then outlives a pause of 13 s in which it waits for nothing.

**Cost.** An indirect call and a few stores for each wrapped call, and an entry in a table for each `MPI_Win_start` and `MPI_Win_post`. That was not measured. Sends pay nothing.
A long call that names no one rank watched its whole window or group, so the silence of any of those ended the job. [For windows that was narrowed later](mpi_whole_window_call_ends_job_for_bystander.md). [Some cases are left](mpich_window_outlasts_silent_target.md).
