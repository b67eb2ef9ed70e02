# What happened

A tester who had not written them attacked the fixes of [mpi_get_succeeds_without_data](mpi_get_succeeds_without_data.md), [mpi_probe_never_sees_silence](mpi_probe_never_sees_silence.md),
[mpi_persistent_send_grows_with_threads](mpi_persistent_send_grows_with_threads.md), [mpi_send_stops_other_progress](mpi_send_stops_other_progress.md), [mpi_wait_waits_for_finalized_rank](mpi_wait_waits_for_finalized_rank.md),
[c_cancel_misses_awaited_request](c_cancel_misses_awaited_request.md), [interrupt_lost_behind_completion](interrupt_lost_behind_completion.md) and [unmapped_user_waits_for_ever](unmapped_user_waits_for_ever.md).

**Found, and fixed:** three regressions, [mpi_send_leaks_datatypes](mpi_send_leaks_datatypes.md), [mpi_preconnect_aborts_in_init](mpi_preconnect_aborts_in_init.md) and [mpi_old_watch_ends_later_probe](mpi_old_watch_ends_later_probe.md),
and a gap, [mpi_small_sends_stop_other_progress](mpi_small_sends_stop_other_progress.md). **Left open:** [mpi_truncated_ssend_hangs](mpi_truncated_ssend_hangs.md) and [mpich_window_outlasts_silent_target](mpich_window_outlasts_silent_target.md).

**Tried, and right.**

- 883,000 cancels in C raced a wait for a list, and 954,000 interrupts raced completions. None was lost or doubled.
- 112,000 rounds of random datatypes, modes, collectives and one-sided calls on Open MPI 4.1.4, of which 86,000 after the new fixes; persistent, blocking and synchronous sends from four threads a rank.
- Spawning; a window and a file left open at `MPI_Finalize`; 25 probes for the messages of a spawned process that had finalized; an `MPI_Waitall` for 200,000 requests that lasted a second.
- MPICH 4.0.2's two blocking probes for a paused rank ended the job within 10 s.
- A put of 64 MiB whose origin was paused ended the job at its target, and did not count as arrived.
- `MPI_Alltoallv` with an empty datatype against a count of 0, on 2 to 4 ranks. The hang that another tester once saw did not show.

**Judged by reading.** The fix for user namespaces was not run again. A sender without a descriptor, whose neighbour in a user namespace is of another user, now fails with `out_of_resources` where it took UDP.
An interrupt that finds two waiters, of which one has a completion, also ends the next wait.

| changed test | verdict |
|---|---|
| `Programs.NetpipeChecksIntegrity` | As strict. Only the plug-in's report is taken out, and only for the one line that NetPIPE writes in two parts. It still needs 36 passes, no failure and the bytes carried. |
| `mpi_receive_outlasts_finalized_rank` | As strict. It also takes the end of the job for a failure of the receive, which is now how that fails, but only with the message that names a receive. |
| The new tests | Their deadlines leave seconds to spare. In `interrupt_lost_behind_completion` a thread must get its core within 1 s, so only a machine that starves it so long would fail it. |
