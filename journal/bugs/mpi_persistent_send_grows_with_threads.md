# With threads, a persistent MPI send had the wrong size

**How it showed.** Under `MPI_THREAD_MULTIPLE`, threads each reused their own `MPI_Send_init` of 64 ints. Once in some 100,000 rounds a start sent 256, read from beyond the buffer. No fault was needed. **Found by** a tester of the clients.

**Cause.** Open MPI 4's `pml/cm` calls the request complete, and only then marks it as free to start and rewinds it. If another thread did the polling, the owner can start it in between.
That makes a new request with the size in bytes as its count, or sends from a position that has not been rewound.

**Fix.** With threads, `MPI_Start` takes [the lock that the callbacks hold](mpi_threads_send_anothers_data.md). The first fix waited until Open MPI had begun another read of its queue, which served only this call.

**An attempt that failed** wrapped the call in the component's table. `MPI_Start` goes by a pointer in each request.

**Test.** The scenario `mpi_persistent_send_grows_with_threads`. The finder's program took up to a minute to meet the race, so this one holds the polling thread up at the second of the two places. Without the fix it fails in its first rounds.
With the fix, the finder's program passes too.

**Cost.** That of the lock. Open MPI 5 is left as it is, since none was at hand to try.
