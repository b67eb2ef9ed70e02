# What happened

`MPI_Recv` named a process that called `MPI_Finalize` and exited without sending. It never returned.

**Cause.** All of MPI's receives [outlasted a peer's closing](mpi_finalize_aborts_listening_rank.md), because the program might cancel them. But it cannot cancel that of a blocking call.

**Fix.** Outlasting is now an option of each receive. Open MPI keeps the context of a blocking receive on the caller's stack, so the plug-in leaves the option out for such a one, and it fails with `FI_ESHUTDOWN`.
A receive that is posted behind one that has outlasted its session has the peer watched again.

**Tests.** The scenario `mpi_recv_waits_for_finalized_rank`; `Adoption.AReceiveCanOutlastItsPeersClosingButNotItsFailure`, which now has a receive of each kind.

**Cost.** Three comparisons for each of MPI's receives. [Other receives still wait](mpi_receive_outlasts_finalized_rank.md).
