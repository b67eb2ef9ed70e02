# With threads, `MPI_Ssend` succeeded for a message that nobody had received

**How it showed.** Two threads each called `MPI_Ssend` with one tag to one rank, which received one message. In 2% to 10% of the sends the other thread's call returned. No fault was needed. **Found by** a tester of the clients.

**Cause.** Open MPI 4's `mtl/ofi` posts a receive for the answer, and then injects the message. An answer names only the communicator and the tag, and two threads could post in one order and inject in the other.

**Fix.** With threads, `MPI_Ssend` holds [the plug-in's lock](mpi_threads_send_anothers_data.md) from its start until its message is posted, and `MPI_Issend` and `MPI_Start` hold it throughout.
Such messages are matched in order, so the nth answer now shows that the first n have been.

**Options that were rejected.** A nonblocking send and a wait [would leak the datatype](mpi_send_leaks_datatypes.md). Holding the lock until the first poll would deadlock with a reader that waits for it.

**Test.** The scenario `mpi_ssend_takes_anothers_answer`.

**Cost.** That of the lock. Threads pack the data of their synchronous sends one at a time.
