# On Open MPI 5, `MPI_Ssend` waits for ever if its receive is too small

**Open.** This is the rest of [the bug in version 4](mpi_truncated_ssend_hangs.md). With `MPI_ERRORS_RETURN` the receiver goes on, and the sender never returns. MPI calls the program erroneous.
**Found by** a reviewer of that fix, from the source. It has since been run with 5.0.7.

**Cause.** `mtl/ofi` answers a synchronous send only from a receive that has succeeded.

**An attempt that failed.** Version 4's fix reports the receive as an ordinary entry, on which [version 5 exits](open_mpi_5_exits_at_truncation.md).

**Test.** The scenario `open_mpi_5_truncated_ssend_hangs`, an expected failure. It needs `OPEN_MPI_5` to name an Open MPI 5.
