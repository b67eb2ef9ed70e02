# What happened

A program with MPICH linked in could go on past a lost message, unless its user had set `FI_SENNIT_MPI`. [static_open_mpi_keeps_faults](static_open_mpi_keeps_faults.md) has the cause and the fix.

**Later.** A static MPICH [is refused altogether](../limits.md#an-early-address-of-an-mpich-call).

**Test.** The scenario `static_mpich_is_refused`, with a plain client in MPICH's place. No real static MPICH was run.
