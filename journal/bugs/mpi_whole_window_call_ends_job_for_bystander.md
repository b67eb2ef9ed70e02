# A call that watches its whole window ends the job for the pause of a rank that it does not need

**This bug is open.** On Open MPI 4, one rank of a window was paused for 15 s, while a call waited for another that computed. The job ended with `peer_unreachable`. A pause of 3 s did no harm, and no answer is wrong.

| the call that waits | once for 13 s | again and again for 0.3 s |
|---|---|---|
| `MPI_Win_unlock_all`, after a put to one rank | lost | lost |
| `MPI_Win_flush_all`, under the lock of one rank | lost | lost |
| `MPI_Win_lock`, while an earlier lock is not yet granted | lost | finished |

**Found by** [a reviewer](review-python-values-2.md), from the lead of [another](review-plugin-3.md). It also shows at 962aafe2. Version 0.3 finished all these jobs.

**Cause.** [These calls watch every rank of their window](mpi_flush_outlasts_silent_target.md) once they have waited for 100 ms, since the plug-in does not know which ranks `osc/pt2pt` waits for.
Short waits add up. By reading, that is because `Liveness` ends a watch only if one of its checks falls between two waits.

**Ways that were weighed,** and not built. To watch nobody would bring back the hang for a silent target. To watch only the ranks that the epoch has named needs a record in every one-sided call,
and would miss the holder of a lock on the rank's own window. To end a watch with its receive changes the failure detector for every program, and leaves the long wait.

**Test.** `tests/bugs/mpi_whole_window_call_ends_job_for_bystander`, which is expected to fail.
