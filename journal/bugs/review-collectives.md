# A review of exits and collectives

A reviewer who had not written the code attacked the fixes for memory at exit and for late errors in collectives.

## Found

| bug | class | state |
|---|---|---|
| [exit_handlers_free_served_memory](exit_handlers_free_served_memory.md) | wrong answer, crash | fixed |
| [exit_feeds_collective_freed_memory](exit_feeds_collective_freed_memory.md) | wrong answer | fixed |
| [library_serves_while_plugin_lingers](library_serves_while_plugin_lingers.md) | wrong answer | fixed |
| [slow_exit_serves_freed_memory](slow_exit_serves_freed_memory.md) | wrong answer | fixed later |
| [exit_loses_inject_behind_send](exit_loses_inject_behind_send.md) | lost data | fixed |
| [exit_loses_inject_behind_lost_packet](exit_loses_inject_behind_lost_packet.md) | lost data | fixed |
| [blocked_signal_makes_exit_a_crash](blocked_signal_makes_exit_a_crash.md) | lost data | fixed |
| [paused_head_is_only_watcher](paused_head_is_only_watcher.md) | late error | fixed |

## Tried, and nothing found

- **Taking buffers back after 0.6 s.** In 160 simulated all-to-alls of six ranks, with one silent and up to 30% loss, no healthy rank lost its session. A rank that is paused just then does, as
  [the fix](second_failure_delays_collective.md) records. Overloaded machines were not tried.
- **The eight further watches, and the timers of `Runtime::run_background`,** were only read. No fault was seen in them. Their cost in large jobs was not measured.

## Changed tests

- the scenario `notices_grow_without_bound` is stricter. Its hand-made notice needs a valid code, or the new checks would drop it unseen, and the check now demands that the flood was taken in. It still fails on the old code.
- The driver in `tests/job/collectives/faults_test.cpp` makes the looks that the real driver makes, at the same period. Its new switches are off in the old tests, whose limits and seeds are unchanged.
