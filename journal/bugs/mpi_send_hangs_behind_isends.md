# What happened

With buffered sends, a small `MPI_Send` or collective hung for ever behind 2 MiB of `MPI_Isend`s.

**Cause.** Buffered sends filled the room for copies, which Open MPI's injects need.

**Fix.** Buffered sends have a quota of their own, beyond which they are ordinary sends.

**Tests.** The scenario `mpi_send_hangs_behind_isends`; `Programs.ASafeProgramRunsHoweverManyOperationsItHasPending`, in both modes.

**Cost.** Up to 2 MiB more for each endpoint.
