# What happened

A program with MPICH linked in could go on past a lost message, unless its user had set `FI_SENNIT_MPI`. [static_open_mpi_keeps_faults](static_open_mpi_keeps_faults.md) has the cause and the fix.

**Test.** The scenario `static_mpich_goes_on`, with a plain client in MPICH's place. No real static MPICH was run.
