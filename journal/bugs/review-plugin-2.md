# What happened

A second tester of the plug-in attacked the fixes of [mpi_send_leaks_datatypes](mpi_send_leaks_datatypes.md), [mpi_preconnect_aborts_in_init](mpi_preconnect_aborts_in_init.md), [mpi_small_sends_stop_other_progress](mpi_small_sends_stop_other_progress.md),
[mpi_old_watch_ends_later_probe](mpi_old_watch_ends_later_probe.md) and [mpi_flush_outlasts_silent_target](mpi_flush_outlasts_silent_target.md). None had to be undone.

**Found, and fixed:** a regression, [mpi_epoch_at_exit_crashes](mpi_epoch_at_exit_crashes.md), and a gap, [mpi_lock_all_outlasts_silent_holder](mpi_lock_all_outlasts_silent_holder.md).
**Left open:** [mpi_window_call_waits_for_third_rank](mpi_window_call_waits_for_third_rank.md).

**Tried, and right.**

- 37,000 rounds of blocking sends of mixed sizes and modes, checked for order, behind nonblocking collectives, `MPI_Comm_idup` and locks. They ran with no threads, one and four, with and without buffered sends, and 4,800 of them with 3% loss and cuts.
- 70,000 rounds of random datatypes, collectives and one-sided calls on Open MPI 4.1.4. 25,000 had loss and cuts. The rest ran on a build in which a window's call gets its receives at once, and not after 100 ms.
- 155 of MPICH's tests of windows (on that build), threads and files, built for Open MPI. 141 passed. Twelve fail or time out without these fixes too, and two timed out on the busy machine and then passed.
- 16,000 random rounds on MPICH 4.0.2, and 198,000 on Sandia OpenSHMEM. With request-based one-sided calls, that load trips an assertion in MPICH, on `tcp;ofi_rxm` too.
- A thread that waits in `MPI_Ssend` did not slow another's messages more than before.

**[Fixed since](mpi_win_free_succeeds_for_silent_rank.md).** `MPI_Win_free` returned success, after the plug-in's message, when a rank was silent. By its source, `MPI_Win_fence` too ignores the failure of its barriers.
The fix for probes was only read, and its test run. Open MPI 5 was not run.

| changed test | verdict |
|---|---|
| The new tests | No older test was changed. Each deadline leaves about 10 s to spare, and all passed on a busy machine. |
