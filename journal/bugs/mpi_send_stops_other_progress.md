# A blocking MPI_Send stopped nonblocking collectives and one-sided calls

**How it showed.** One rank called `MPI_Iallreduce`, `MPI_Send` of over 16 KiB and `MPI_Wait`, and the other waited for the reduction before its `MPI_Recv`. That is a safe program, and it hung in every run. So did a send to a rank that first read the sender's window.
**Found by** a tester of the clients.

**Cause.** Open MPI's `mtl/ofi` waits for a blocking send by polling only its own queue, and a Sennit send waits for its receive.

**Fix.** The plug-in turns a blocking send that is synchronous, or too large to inject, into a nonblocking one and Open MPI's general wait.

**Test.** `tests/bugs/mpi_send_stops_other_progress`.

**Cost.** A look at the datatype's size for each blocking send, and a request for each of those two kinds.
