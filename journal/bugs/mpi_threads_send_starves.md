# A safe MPI program hung once one thread had 2 MiB of small sends waiting

**How it showed.** Under `MPI_THREAD_MULTIPLE` one thread streamed small `MPI_Send`s to a rank, and another sent it the word that it took first. That send never returned, in every run. **Found by** a tester of the clients.

**Cause.** The plug-in [kept the limit on copies](mpich_isends_hang_at_two_mib.md) under Open MPI 4, since a safe program needs no blocking send to pass an earlier one. That holds only for one thread.
And from 4.1.6 on, `MPI_Isend` injects too, so there one thread would have been enough.

**Fix.** The limit stays only before 4.1.6, and under `MPI_THREAD_MULTIPLE` [only for the main thread](mpi_sender_grows_with_threads.md).

**Test.** The scenario `mpi_threads_send_starves`. The case of 4.1.6 comes from reading its source, and has not been run.

**Cost.** In the other cases nothing holds back a rank that sends small messages faster than they are received, so its memory grows, as on MPICH. The receiver's memory stays capped.
