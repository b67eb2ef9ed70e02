# A call that watched its whole window ended the job for the pause of a rank that it did not need

**How it showed.** On Open MPI 4, one rank of a window was paused for 15 s, while a call waited for another that computed. The job ended with `peer_unreachable`. A pause of 3 s did no harm, and no answer is wrong.

| the call that waits | once for 13 s | again and again for 0.3 s |
|---|---|---|
| `MPI_Win_unlock_all`, after a put to one rank | lost | lost |
| `MPI_Win_flush_all`, under the lock of one rank | lost | lost |
| `MPI_Win_lock`, while an earlier lock is not yet granted | lost | finished |

**Found by** [a reviewer](review-python-values-2.md), from the lead of [another](review-plugin-3.md). It also shows at 962aafe2. Version 0.3 finished all these jobs.

**Cause.** [These calls watched every rank of their window](mpi_flush_outlasts_silent_target.md) once they had waited for 100 ms, since the plug-in did not know which ranks `osc/pt2pt` waits for.
Short waits add up. By reading, that is because `Liveness` ends a watch only if one of its checks falls between two waits.

**Fix.** The plug-in follows the component's requests to lock, flush and unlock, and their answers (`window_locks.hpp`). Such a call watches only the ranks that owe it an answer, and drops each as it answers.
A call that waits for the rank's own lock watches its holders. An origin cannot know who holds another rank's lock, so the target watches those while a request is queued.
That also ends the first case of [the open hang](mpi_window_call_waits_for_third_rank.md).

**Rejected.** To watch nobody would bring back the hang for a silent target. To watch only the ranks that the epoch has named would bring back that for a silent holder.
To end a watch with its receive changes the failure detector for every program, and leaves the long wait.

Its case `answered` failed now and then, by a fault of its own. Rank 1 could answer the flush from within the first barrier, and rank 0 then rightly gave the paused rank up in `MPI_Win_free`. All now wait until rank 1 has left that barrier.

**Test.** The scenario `mpi_whole_window_call_ends_job_for_bystander`. It also has two jobs whose paused rank was needed only earlier, and seven in which it is needed, which must end.
At first the others slept for a fixed time. On a busy machine the pause then began so late that `MPI_Win_free` rightly failed on it, so they now wait for a mark.

**Cost.** A look-up in a table for each such message. An epoch of one put took 28 to 31 µs, and 33 before, among four ranks on busy cores. Each poll of a rank whose lock was ever contended makes one more call.
A silent holder is found only once the target has polled, and then ends the job even if the origin has not begun to wait.

**Left.** `MPI_Win_complete` and `MPI_Win_wait` still watch their whole group. If `osc/pt2pt` was linked to call its own functions directly, as by `-Bsymbolic-functions`, its messages cannot be followed, and the calls watch their whole window as before.
