# `sennit mpirun` does not end if a machine is lost after `MPI_Finalize`

**Found by** a model that tested 70c993dd.

**How it shows.** A machine is cut off a second after `MPI_Finalize`, while its rank still writes results. The command has not ended after 30 s on Open MPI 4, on MPICH, or on Open MPI 5 with ULFM.

**Cause.** No endpoint is open, so nobody reports a failure, and `Roster::is_over` needs one. Under ULFM the launcher's keepalives are off too.

**State.** It is open, and no fix has been tried.

**Test.** The scenario of this name is expected to fail.
