# What happened

An MPI that is linked statically could [go on past a lost message](mpi_goes_on_after_lost_messages.md), and exit with 0.

**Cause.** The plug-in knew MPI only by the name of the calling library.

**Fix.** With `FI_SENNIT_MPI=1`, which `sennit mpirun` sets, every domain of a process that has loaded no MPI library is MPI's.

**Test.** `Incarnations.AStaticallyLinkedMpiDoesNotSucceedAfterALostMessage`, with a plain client in MPI's place.

**Cost.** Under another launcher the user must set the variable, unless the MPI is [Open MPI or MPICH](static_open_mpi_keeps_faults.md).
