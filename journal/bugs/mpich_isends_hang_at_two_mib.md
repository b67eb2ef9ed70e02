# What happened

On MPICH a safe exchange hung once a rank had started 2 MiB of small `MPI_Isend`s.

**Cause.** MPICH injects nonblocking sends too, and the room for copies was fixed.

**Fix.** Endpoints with `FI_TAGGED` have no limit on copies, except [where Open MPI 4 injects only the blocking sends of one thread](mpi_threads_send_starves.md). This does not depend on recognising MPICH. MPICH itself has not been run again; the check makes its calls.

**Tests.** The scenario `mpich_isends_hang_at_two_mib`.

**Cost.** Nothing holds back a client that injects tagged messages faster than its peer receives them. The receiver's memory stays capped.
