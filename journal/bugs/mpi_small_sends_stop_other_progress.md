# Small blocking sends stopped nonblocking collectives once 2 MiB of them waited

**How it showed.** One rank called `MPI_Iallreduce` and 400 times `MPI_Send` of 8 KiB. The other waited for the reduction before it received. That is a safe program, and it hung in every run. **Found by** a tester of the plug-in.

**Cause.** [The fix for blocking sends](mpi_send_stops_other_progress.md) took it that an inject never waits. But one waits for room, and Open MPI's `mtl/ofi` polls only its own queue between its attempts.

**Fix.** [Every blocking send lets the rest go on](mpi_send_leaks_datatypes.md), whatever it waits for.

**Test.** The scenario `mpi_small_sends_stop_other_progress`, with and without threads.

**Cost.** None beyond that of the other fix.
