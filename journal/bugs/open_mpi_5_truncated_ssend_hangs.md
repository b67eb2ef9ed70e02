# On Open MPI 5, `MPI_Ssend` waited for ever if its receive was too small

**Found by.** A reviewer of the fix for version 4, from the source.

**How it showed.** With `MPI_ERRORS_RETURN` the receiver went on, and the sender never returned.

**Cause.** `mtl/ofi` answers a synchronous send only from a receive that has succeeded.

**Failed attempt.** [Version 4's fix](mpi_truncated_ssend_hangs.md) reports the receive as an ordinary entry, on which [version 5 exits](open_mpi_5_exits_at_truncation.md).

**Fix.** It exits only because the receive's callback returns the truncation. So the plug-in passes the entry as in version 4, and wraps that one request's callback to drop this result. A truncated `MPI_Mrecv` still sends no answer.

**Test.** The scenario of this name.
