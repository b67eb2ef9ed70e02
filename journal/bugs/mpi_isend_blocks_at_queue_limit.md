# What happened

`MPI_Isend` and `MPI_Irecv` blocked for ever once 32,768 were pending.

**Cause.** MPI retries a refused post for ever, and only its own later calls could make room.

**Fix.** The plug-in's endpoints with `FI_TAGGED` have the deepest queues.

**Tests.** The scenario `mpi_isend_blocks_at_queue_limit`; `Programs.ASafeProgramRunsHoweverManyOperationsItHasPending`, in both modes.

**Cost.** A client's memory follows what it has posted.
