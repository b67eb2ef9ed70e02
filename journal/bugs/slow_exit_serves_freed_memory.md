# What happened

An exit freed the memory of a region, a receive or a send, and peers still reached it. Their reads succeeded with other bytes, and the exiting process could crash.

| it happened if | cause | fix |
|---|---|---|
| the handlers took over half of the peer timeout | [Holding peers off](exit_handlers_free_served_memory.md) had to end then, or they would have given the process up. | The library's threads then run a *suspended* domain (`fabric/objects/exit_guard.hpp`). They keep sessions alive and deliver injects, for any time, and touch nothing of the program's. |
| a signal handler called `exit` | Nothing may run there, so the exit went unnoticed. | It sets a flag, which every pass looks at. A neighbour in shared memory reads that flag in the same system call as the bytes of a single copy. |
| another thread called `exit` | The library's handler ran after all younger ones. | Each thread that uses the library has an object which `exit` destroys first. For other threads, the library [defines `exit`](exit_serves_freed_memory_in_calls.md), and the handler is registered anew with each domain and region. |

In a suspended domain, what arrives for a receive is parked in the library's memory, and is completed and acknowledged only when the program calls the library again. So a slow handler can still wait for
its receive, or finalize MPI. Descriptors become readable, so that a handler which sleeps on one comes back.

**Test.** The scenario `slow_exit_serves_freed_memory`. It has a new program, which also demands that the exiting process is not given up and does not crash, and that a handler of 13 s still gets its messages.

**Cost.** It falls on a program whose exit stays out of the library for half of the peer timeout, though it frees nothing.

- Until it comes back, accesses to its regions fail, [with what is ordered after them](slow_exit_takes_flag_without_data.md), and sends to it wait.
- Its sends, reads, writes, atomics and collectives from before the exit fail, if they are unfinished by then.
- A handler that sleeps on a descriptor without `prepare_to_sleep` waits that long at each step, and not only at the first.

A single copy reads one more word. Opening a region walks the list of exit handlers: 12 µs with 20,000 of them, and nothing measurable with few. AddressSanitizer adds a handler of its own each time, so there it takes 100 µs after 40,000 regions. The layout version of shared memory is 10.

**Rejected.** To cancel every receive at that point would fail handlers that wait for one. To hold remote accesses for good would need memory without bound for writes.

**Limit.** [exit_serves_freed_memory_in_calls](exit_serves_freed_memory_in_calls.md).
