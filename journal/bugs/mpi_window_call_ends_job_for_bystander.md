# A one-sided call ended the job for the pause of a rank that it did not need

**How it showed.** On Open MPI 4, one rank of a window was paused for 15 s, while `MPI_Win_unlock` waited for another that computed. The job ended with `peer_unreachable`. It used to finish.
For one wait of 13 s that was a recorded cost. But a row of waits of 0.3 s or 1 s did it too: in 10 of 14 jobs with the default providers, and in none of 14 with UDP alone. **Found by** a reviewer of the fix that caused it. No release had it.

**Cause.** [A call that had waited for 100 ms watched its whole window](mpi_window_call_waits_for_third_rank.md), and the silence of a rank could add up over several such watches. Why it did so only with shared memory was not traced.

**Fix.** That change is undone, so a call that names a rank watches only that one. An origin cannot tell whether it waits for a silent holder of the lock or for a target that computes, so any such watch would still end the job with the long wait.

**Test.** The scenario `mpi_window_call_ends_job_for_bystander` has a job of each kind. Both were lost before.

**Cost.** The older bug, a hang, is open again.
