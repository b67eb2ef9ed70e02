# On Open MPI 5, threads that used `MPI_Isend` crashed

**How it showed.** With Open MPI 5.0.7 and no fault, threads used only `MPI_Irecv`, `MPI_Isend` of over 16 KiB and `MPI_Test`. In 15 of 16 runs a rank died within 6 s, of a corrupt free list of requests.
**Found by** a tester of the clients.

**Cause.** That of [mpi_threads_send_anothers_data](mpi_threads_send_anothers_data.md), whose lock was installed only for version 4.

**Fix and cost.** See [open_mpi_5_persistent_send_loses_data](open_mpi_5_persistent_send_loses_data.md).

**Test.** The scenario `open_mpi_5_threads_share_requests`. It needs an Open MPI 5, which Debian 12 lacks, so it is skipped unless `OPEN_MPI_5` names one. With 5.0.7 it failed before the fix, and passed three times after it.
