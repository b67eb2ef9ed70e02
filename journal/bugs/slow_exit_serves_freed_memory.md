# What happened

**Open.** Memory that an exit frees under an open region or receive is still served after the handlers have run for half of the peer timeout, or while one of them, or another thread, is in the library.
In an `exit` from another thread than the main one, handlers and static objects that are younger than the first domain come before the library's notice of it. An `exit` in a signal handler is not noticed at all.

**Cause.** Nothing tells the library that memory has been freed.

**Attempts.** [Holding peers off](exit_handlers_free_served_memory.md) covers the common case. It cannot last, since peers would give the process up, and its last injects with it.
To end all regions and receives at that point, or at the start of the exit, would break correct programs, whose handlers wait for a receive or finalize MPI. That was not built.

**Test.** `tests/bugs/slow_exit_serves_freed_memory`.
