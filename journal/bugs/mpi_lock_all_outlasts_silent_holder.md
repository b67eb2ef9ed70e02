# MPI_Win_lock_all waited for ever for a lock whose holder had fallen silent

**How it showed.** On Open MPI 4, a rank held the exclusive lock of another's window, and was paused. The owner's `MPI_Win_lock_all` waited for as long as that lasted. **Found by** a second tester of the plug-in.

**Cause.** The call takes the rank's own lock at once, as `MPI_Win_lock` does. [The fix for the other calls](mpi_flush_outlasts_silent_target.md) had left it out.

**Fix.** It is wrapped as `MPI_Win_lock` is.

**Test.** The scenario `mpi_lock_all_outlasts_silent_holder`.

**Cost.** While the call waits, the silence of any rank of the window ended the job, until [that was narrowed](mpi_whole_window_call_ends_job_for_bystander.md) to the holders.
