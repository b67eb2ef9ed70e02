# What happened

A static vector held a region and a receive, and an exit destroyed it. While a later handler ran, a peer's read succeeded with the allocator's pointers, and its send went into freed memory.
So it was with vectors of a `main` that had returned, and with an `exit` from another thread. A pending send from a large vector crashed the exiting process.

**Cause.** Only the dead stack was given up before the handlers. The library cannot see a `free`, and a handler may still need the rest.

**Fix.** From the start of an exit, the library's own threads leave a domain alone if it has a region, or an operation with the program's memory (`ExitGuard`). Peers wait as for a paused process.
A handler that waits in the library drives the domain itself, so it can still make a last barrier. A neighbour in shared memory must ask for copies, and no longer reads our memory by itself.
A static object notices an `exit` in another thread.

**Test.** The scenario `exit_handlers_free_served_memory`.

**Cost.** Peers wait for such a process's handlers, for at most half of the peer timeout. So does a handler that waits for a descriptor instead of calling the library. A send that nobody waits for no longer advances during the handlers.

**Later.** [slow_exit_serves_freed_memory](slow_exit_serves_freed_memory.md).
