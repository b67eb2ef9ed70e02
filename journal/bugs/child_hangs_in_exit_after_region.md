# What happened

One thread opened regions while another forked. Within ten forks a child hung for ever in `exit`.

**Cause.** Each region [registers the library's exit handler anew](slow_exit_serves_freed_memory.md). `__cxa_finalize` holds glibc's lock on the handlers while it waits for the lock that `fork` holds, so the child inherited the first one locked.

**Fix.** Forks are held off meanwhile.

**Test.** The scenario `child_hangs_in_exit_after_region`.

**Cost.** A region waits for a fork that is under way. Before glibc 2.36, `fork` keeps its lock while it is held off, so there the handler is registered only once, with the first domain. That is from memory of glibc's source, and was not tried.
