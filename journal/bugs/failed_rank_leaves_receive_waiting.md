# What happened

A rank called `exit(3)` without `MPI_Finalize`. Under a launcher that lets the others go on, a receive from it waited for ever.

**Cause.** The plug-in closes in good order at exit, and [MPI's receives outlast that](mpi_finalize_aborts_listening_rank.md).

**Fix.** If the status is not 0, a rank hands its last sends over and then leaves as by a crash.

**Test.** `SennitMpirun.AReceiveFromARankThatFailsWithoutFinalizingEnds`.

**Cost.** A peer's last send to such a rank may be reported as uncertain. An exit with status 0 is still taken for `MPI_Finalize`.
