# A sender that only asked for threads was no longer held back

**How it showed.** A program of mpi4py with one thread sent 50,000 messages of 8 kB to a slower rank. The sender's memory reached 438 MiB, where it had stayed at 34 MiB. No fault was needed. **Found by** a reviewer.

**Cause.** [An earlier fix](mpi_threads_send_starves.md) lifted the limit on copies under `MPI_THREAD_MULTIPLE`, which mpi4py asks for by default.

**Fix.** A safe program's blocking send may wait behind those of its own thread. So the limit stays, and counts only the sends of the thread that initialized MPI. Those of other threads have the new `SendOptions::unlimited_copy`.
So has a synchronous send, which is posted under [the plug-in's lock](mpi_threads_send_anothers_data.md) and must not wait there.

**Tests.** The scenario `mpi_sender_grows_with_threads` and `Room.AnUnlimitedCopyNeitherNeedsRoomNorTakesAny`. `mpi_threads_send_starves` now also has the main thread stream.

**Cost.** One more option. Nothing holds back the other threads, nor any thread from Open MPI 4.1.6 on. A limit for each thread would need the library to account for each.
