# What happened

On Open MPI 4.1.4, `MPI_Mrecv` and `MPI_Imrecv` into a datatype that is not contiguous reported success, and left the buffer as it was. The message was gone.

**Cause.** Open MPI receives such data into a buffer of its own, and on this path of `pml/cm` and `mtl/ofi` nothing unpacks it. The plug-in only sees that buffer.

**Fix.** The plug-in [wraps](mpi_sends_from_wrong_offset.md) two more calls. `MPI_Mrecv` receives such data packed, and unpacks it. `MPI_Imrecv` has no call at its end in which to do so, and is refused; its message can still be received.
Whether data is contiguous is read from the datatype's flags, since its size and extents do not show a run that is out of order.

**Test.** The scenario `mpi_mrecv_drops_data`.

**Cost.** Two more private entries, and one private field. `MPI_Imrecv` is refused for such data in every release of Open MPI 4, and so is such an `MPI_Mrecv` of 2 GiB or more.
