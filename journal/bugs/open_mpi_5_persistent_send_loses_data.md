# On Open MPI 5, a thread's persistent send delivered no data, or four times as much, and succeeded

**How it showed.** With Open MPI 5.0.7 and no fault, three threads each swapped 5,000 ints by `MPI_Startall` and `MPI_Waitall`. Within seconds a message came with none, or with 20,000. Smaller sends are injected there, and hid it.
**Found by** a tester of the clients.

**Cause.** That of [the same bug in version 4](mpi_persistent_send_grows_with_threads.md). [The lock that mends it](mpi_threads_send_anothers_data.md) was installed only there.
It could not simply be turned on: a reader held it until its next read, and version 5 reads only once for each poll.

**Fix.** Version 5 gets the lock too. A read that returns entries adds one of the plug-in's own, whose callback lets the lock go. The reader never waits for the lock, since its holder may need to poll.

**Cost.** With threads, a lock for each call that makes, starts or frees a request, and for each batch of completions. The first send to a rank in a session's communicator waits for that rank, and holds the lock meanwhile.
The callbacks of error entries run without it, and so do all if `mtl_ofi_progress_event_cnt` is set to 1. [`coll/adapt` now hangs with threads](open_mpi_5_adapt_deadlocks_with_threads.md), as in version 4.

**Test.** The scenario `open_mpi_5_persistent_send_loses_data`. It needs an Open MPI 5, which Debian 12 lacks, so it is skipped unless `OPEN_MPI_5` names one. With 5.0.7 it failed before the fix, and passed three times after it.
