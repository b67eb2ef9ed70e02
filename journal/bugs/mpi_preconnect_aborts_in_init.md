# With `mpi_preconnect_all`, every job aborted in MPI_Init

**How it showed.** "An error occurred in MPI_Type_size_x", in a program that only began and ended. **Found by** a tester of the plug-in.

**Cause.** [The fix for blocking sends](mpi_send_stops_other_progress.md) asked MPI for the datatype's size. That call aborts until `MPI_Init` has ended, and with this parameter `MPI_Init` sends.

**Fix.** [The repair no longer needs the size](mpi_send_leaks_datatypes.md).

**Test.** The scenario `mpi_preconnect_aborts_in_init`.

**Cost.** None.
