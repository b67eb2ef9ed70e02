# What happened

A rank called `exit(3)`, or `exit(0)`, without `MPI_Finalize`. Under a launcher that lets the others go on, a receive from it waited for ever.

**Cause.** The plug-in closes in good order at exit, and [MPI's receives outlast that](mpi_finalize_aborts_listening_rank.md).

**Fix.** A rank whose endpoint is still open at exit has not finalized. It hands its last sends over and then leaves as by a crash.

**Test.** `SennitMpirun.AReceiveFromARankThatFailsWithoutFinalizingEnds`.

**Cost.** A peer's last send to such a rank may be reported as uncertain.

**Attempts.** The first fix went by the exit status, and so took an exit with 0 for `MPI_Finalize`.
