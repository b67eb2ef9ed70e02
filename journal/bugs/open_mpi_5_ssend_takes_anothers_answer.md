# On Open MPI 5, `MPI_Ssend` succeeded for a message that nobody had received

**How it showed.** With Open MPI 5.0.7 and no fault, two threads each called `MPI_Ssend` with one tag to a rank that received one message. In up to 12% of the sends the other thread's call returned.
**Found by** a tester of the clients.

**Cause.** That of [mpi_ssend_takes_anothers_answer](mpi_ssend_takes_anothers_answer.md), whose lock was installed only for version 4.

**Fix and cost.** See [open_mpi_5_persistent_send_loses_data](open_mpi_5_persistent_send_loses_data.md).

**Test.** The scenario `mpi_ssend_takes_anothers_answer`. It needs an Open MPI 5, which Debian 12 lacks, so it is skipped unless `OPEN_MPI_5` names one. With 5.0.7 it failed before the fix, and passed three times after it.
