# On Open MPI 5 too, the broadcasts of several threads now hang with `coll/adapt`

This came with [the lock for threads](open_mpi_5_persistent_send_loses_data.md). `coll/adapt` is off by default.

**How it shows.** With Open MPI 5.0.7, `--mca coll_adapt_priority 100` and small segments, two threads of each rank broadcast. The job hung in 3 of 3 runs, and finished in 3 of 3 before.

**Found by** a reviewer of that fix.

**Cause.** The first of [the same bug in version 4](mpi_callback_deadlocks_with_threads.md). One thread holds adapt's mutex and waits for the plug-in's lock. The reader holds that lock, and waits for the mutex in a callback.

**Fix.** Where it takes that lock, the plug-in turns `coll/adapt` off.

**Test.** The scenario of this name.
