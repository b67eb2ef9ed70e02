# Open MPI's MPI_Ssend waited for ever if its receive was too small

**How it showed.** The receiver got `MPI_ERR_TRUNCATE`, which by default ends the job. With `MPI_ERRORS_RETURN` it went on, and the sender never returned. MPI calls the program erroneous.
**Found by** a tester of the clients as a lead, and shown by a tester of the plug-in.

**Cause.** `mtl/ofi` answers a synchronous send only from a receive that has succeeded. It hangs in the same way on libfabric's `tcp;ofi_rxm`.

**Fix.** On that path `mtl/ofi` also compares the entry's length with its buffer's, and sets `MPI_ERR_TRUNCATE` itself. So its queue now gets a truncated receive as an ordinary entry with the message's whole length, and Open MPI sends the answer.
`MPI_Mrecv` makes no such comparison, and keeps its error entry. So does every other client. Only 4.1.4 was run.
[Open MPI 5 would exit on such an entry](open_mpi_5_exits_at_truncation.md), so it keeps its error entry too, and [its sender still waits](open_mpi_5_truncated_ssend_hangs.md).

**A way that was weighed** was for the plug-in to send the answer. The bits that mark it depend on which layout of tags Open MPI has chosen.

**Test.** The scenario `mpi_truncated_ssend_hangs` crosses three ways of sending with five of receiving, at four sizes. Each receive must give `MPI_ERR_TRUNCATE`, and write as many bytes as it has room for. It hung before the fix.

**Cost.** None in time. After `MPI_ERR_TRUNCATE`, `MPI_Get_count` gives the size of the message, and a buffer that is not contiguous now gets the part that fits.
