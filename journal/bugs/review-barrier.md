# What happened

A tester who had not written them attacked the fixes of [barrier_forgets_earlier_sends](barrier_forgets_earlier_sends.md), [returning_machine_needs_one_path](returning_machine_needs_one_path.md),
[revoke_returns_amid_reduction](revoke_returns_amid_reduction.md), [float_mode_splits_reduction](float_mode_splits_reduction.md), [stalled_log_stops_recovery](stalled_log_stops_recovery.md) and [paused_tracer_hides_failure](paused_tracer_hides_failure.md).

**Found, and fixed:** a regression, [held_barrier_misses_failure](held_barrier_misses_failure.md).
**Found, and left as a cost:** a C++ operation that calls `revoke` and then throws now gives `PeerFailed`, and no longer its own exception. Python still raises its own.

**Tried, and right.**

- 600 recoveries of three ranks in C++, with `revoke` in a reduction, on another thread and beside a waiting barrier. No operation ran and no array changed after it had returned; before the fix that showed 116 times.
- 280 recoveries in Python, with operations that raise or revoke, finalizers, signal handlers and threads. None hung.
- With the new fix, 24 jobs of 20 ranks entered the barrier behind an exchange. In the 16 where a bystander stopped or exited, every rank named it in time.
- Four jobs in which the second caller for replacements was cut off from all but the returning machine, each followed by a new job on the same port. Three finished.
  In the fourth the cut outlasted the timeout, so two machines were lost, and it ended with `data_lost`, as it may with one copy. All four new jobs started afresh.

The fixes for floats, the log and the trace were only read, and the checks of the first two run. Of torch, only existing tests were run.
By reading, `revoke` now hangs if its caller holds a lock that a running operation needs, which its header implies.

| new check | verdict |
|---|---|
| `stalled_log_stops_recovery` | It read a process id from a file that is rewritten five times a second. Such a file was empty in 91 of 40,000 reads. It now reads one that is written once. |
| The other four | They passed 36 runs of 36, five at a time on four cores beside four busy loops. |

`CheckpointLifetimes.ClosingOnOneRankLeavesTheLastVersionRestorable`, an older test, failed about once in 50 runs. Closing amid a save ends the epoch, so its rank never reached its kill,
and restored through the checkpoint that it had destroyed. Usually that crashed, which stood in for the kill. The kill now comes in the next epoch, and the script passed 77 runs of 77 on busy cores.
