# MPI_Probe for a silent rank waited for ever

**How it showed.** `MPI_Probe` or `MPI_Mprobe`, which mpi4py's `recv` uses, named a rank that was paused or cut off. It waited for as long as the silence lasted, where `MPI_Recv` fails after 9 s. **Found by** a tester of the clients.

**Cause.** MPI peeks in a loop. Each peek ends at once, so nothing waited for the peer, and nothing watched it. [Python had the same fault](python_poller_never_sees_death.md).

**Fix.** Ten times a second, a thread that peeks at a named peer looks whether it is inside one of those two calls. If so the peer gets a receive that nothing matches, and once that has failed the job is ended.
Returning the error would not do, since Open MPI drops it and peeks again. A watch lapses 10 s after the last such probe.

**An attempt that failed** watched for `MPI_Iprobe` too. It ended a right program, which polled for a spawned process that had finalized without ever speaking to it.

**Test.** The scenario `mpi_probe_never_sees_silence` has both calls, and four right programs that must finish.

**Cost.** A reading of the clock for each named peek. The calls are known by their names in a backtrace, which was tried only with Open MPI.
