# Review of the fixes for overload

A reviewer who had not written the code attacked the fixes for [a slow root](slow_root_is_given_up.md) and for [overloaded machines](overload_gives_up_live_peers.md), and compared each trial with the build before them.

**Found and fixed.** All three came with those fixes.

- [Long waits for a core emptied the window](waits_for_core_empty_window.md).
- [A broken flow to a root that was behind was replaced too late](spared_root_delays_path_search.md).
- [Repeated pauses made a hub](repeated_pauses_make_hub.md).

**Still open.** The real gather from 999 senders on 8 cores failed nobody in five runs of 45 to 220 s with successive versions, but none finished. The last change, to the wait before a path search, came after them. Its page has the trace.
[The late error for one blocked port](hub_error_is_late_amid_trouble.md) now reaches smaller jobs, if a process is starved.

**Other trials,** all simulated.

| | |
|---|---|
| A hub with 100 or 400 waiters, on slow cores, on a slow link or at 30% loss, is stopped or cut off in any direction, or its waiters are stopped | every error came within 10 s |
| 32 to 128 processes share a machine's probes at 5 to 40% loss, in all-to-alls, a gather and outages of 4.9 s | nothing failed |
| Pairs of machines are cut apart beside a root that is behind | nothing failed; with 100 senders of 1 MB most runs outlast the simulator's 120 s, as before, which was not traced |
| Half of all flows break while processes wait 0.6 s for their cores | some sends fail, as before |
| An outage of 4.9 s at a hub with 100 senders whose link carries 1,000 packets a second | 261 of 400 fail, and 52 before. The rule for lone answers causes most of that, and these fixes none. At 1,400 packets a second none fails |

Not tried: a real program that computes between its calls, and one process that uses up its machine's probes on purpose.

**The changed test.** `Contract.AnOverloadedMachineIsAskedAsOneProcessWouldBeUntilTheOverloadIsADeadlineOld` expects 16 times a process's own gap, where it expected 8.
It is as strict: it still demands one exact figure, and the return to the own gap. The figure follows from the new rule, which counts both directions, and the old code gives 8.
