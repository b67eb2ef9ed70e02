# Open MPI 5 would have exited at any receive that is too small

**How it showed.** Only in Open MPI's source: no version 5 was at hand to run. **Found by** a reviewer of the fix that caused it. No release had it.

**Cause.** [The fix for `MPI_Ssend`](mpi_truncated_ssend_hangs.md) gave `mtl/ofi` a truncated receive as an ordinary entry. From 4.0.0 to 4.1.8, the callback for such an entry reports success to the loop that polls.
From 5.0.0 on it reports the receive's own error, and the loop then exits with status 1, whatever the error handler. So a program with `MPI_ERRORS_RETURN`, such as any in mpi4py, would have lost its job in place of getting `MPI_ERR_TRUNCATE`.

**Fix.** Only version 4 gets the ordinary entry. The others get the error entry that they had before.

**Test.** `Incarnations.ALaterOpenMpiGetsAnErrorEntryForAReceiveThatIsTooSmall`, whose client poses as a later Open MPI. It failed before the fix.

**Cost.** On Open MPI 5, the sender of a truncated synchronous send still waits, as on any provider.
