# `sennit mpirun` does not end if a machine is lost after `MPI_Finalize`

**Found by** a model that tested 70c993dd.

**How it shows.** A machine is cut off a second after `MPI_Finalize`, while its rank still writes results. The command has not ended after 30 s on Open MPI 4, on MPICH, or on Open MPI 5 with ULFM.

**Cause.** No endpoint is open, so nobody reports a failure, and `Roster::is_over` needs one. Under ULFM the launcher's keepalives are off too.

**Fix.** Once a rank has no endpoint, its witness gives a sign of life each second, through the launcher. A rank whose signs stop for the peer timeout is lost. The command fails the job when all other ranks are over.

**Test.** The scenario of this name.
