# A blocking MPI_Send of over 16 KiB leaked its datatype

**How it showed.** A program made a datatype for each send, and freed it. After 1,000 sends it held 408 MB in place of 21, and no attribute of those datatypes had been deleted. **Found by** a tester of the plug-in.

**Cause.** [The fix for blocking sends](mpi_send_stops_other_progress.md) made them nonblocking ones. As Open MPI 4.1.4's `pml/cm` ends such a request, it retains the datatype once more where it should release it.
The program's own `MPI_Isend` went the same way on any provider: on libfabric's `tcp` it freed none of 100 datatypes, and on `pml ob1` all. By the source, 4.1.7 and 5.0.4 have the fix.

**Fix.** The send stays a blocking one. While it lasts, its thread calls `opal_progress` before each read of the queue (`open_mpi_polls.hpp`).
When the request of any other send is freed, the layer gives it a predefined datatype, which is not counted, and releases its own (`pml_cm_datatypes.cpp`). That costs each such send one more indirect call.

**Tests.** The scenarios `mpi_send_leaks_datatypes`, `mpi_isend_leaks_datatypes` and `mpi_sends_free_datatypes_once`, which kept all 56 datatypes without the fix.

**Cost.** With `MPI_THREAD_MULTIPLE` a waiting sender spins again, and may yield its core with Open MPI's lock of the queue held.
With eight such threads on four shared cores, `MPI_Ssend` took 1.5 to 2.2 times as long as before either fix, and `MPI_Send` 1.2 times.
