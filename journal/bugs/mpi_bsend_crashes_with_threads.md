# With threads, `MPI_Bsend` crashed, and so did `MPI_Request_free` of a send

**How it showed.** Two ranks of two threads exchanged 16 bytes under `MPI_THREAD_MULTIPLE`, and one died of SIGSEGV within seconds. No fault was needed. **Found by** a tester of the clients.

**Cause.** Open MPI 4's `pml/cm` posts a buffered send and then completes its request unless that is complete, while the thread that polls does the same. The second takes the mark of completion for a waiter's address.
The other crash is [the race of freeing a request](mpi_threads_send_anothers_data.md).

**Fix.** `MPI_Bsend`, `MPI_Ibsend` and `MPI_Request_free` take [the lock that the callbacks hold](mpi_threads_send_anothers_data.md).

**Test.** The scenario `mpi_bsend_crashes_with_threads`. It can only make the races likely.

**Cost.** That of the lock. Threads copy their buffered sends one at a time.
