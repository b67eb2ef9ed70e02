# `sennit mpirun` did not end when `MPI_Recv` lost a machine

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** The rank aborted, and the command still ran after 570 s.

**Cause.** The launcher waits for the lost daemon, and an abort announced nothing.

**Fix.** The job is over once a rank that has crashed or met an outage is. After an outage, `MPI_Finalize` skips the launcher's barrier. See [the account of ranks](../mpirun-roster.md).

**Test.** The scenario `mpirun_hangs_after_failed_recv`.

**Cost.** An idle shell for each rank.
