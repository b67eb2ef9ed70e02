# A standard error that took no output stopped a job's recovery

**How it showed.** The terminal of machine 0 was held, as by Ctrl-S, and a rank of another machine crashed. The program printed nothing, yet the whole job stood until the terminal was released.
**Found by** a tester of what operators use.

**Cause.** The log's `write` blocked, on the monitor's thread and inside `recover`. So did the launcher's line before a restart.

**Fix.** A line is dropped unless `poll` says that the stream has room. It waits 0.1 s for a slow reader, and not at all while the stream stays full.

**Test.** The scenario `stalled_log_stops_recovery`.

**Cost.** Lines are lost while nobody reads them.

**Later.** A writer that filled the stream between the `poll` and the `write` could still block it. A pipe or terminal is now opened anew without blocking, which fails only if it is another user's, and a socket gets `MSG_DONTWAIT`. `StalledLog` tests that.
Where the stream cannot be opened anew, another thread writes the line, and the caller waits at most 0.1 s for it.
