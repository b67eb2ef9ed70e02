# Open MPI's MPI_Ssend waits for ever if its receive is too small

**This bug is open.** The receiver gets `MPI_ERR_TRUNCATE`, which by default ends the job. With `MPI_ERRORS_RETURN` it goes on, and the sender never returns. MPI calls the program erroneous.
**Found by** a tester of the clients as a lead, and shown by a tester of the plug-in.

**Cause.** `mtl/ofi` answers a synchronous send only from a receive that has succeeded. It hangs in the same way on libfabric's `tcp;ofi_rxm`.

**Why it is not fixed.** The plug-in would have to send that answer itself. The bits that mark it depend on which layout of tags Open MPI has chosen, which it does not tell the provider. No attempt was made.

**Test.** `tests/bugs/mpi_truncated_ssend_hangs`, which is expected to fail.
