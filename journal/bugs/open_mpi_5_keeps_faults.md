# What happened

Open MPI 5.0.7 was built from source and run for the first time. [`MPI_Mrecv` dropped data](mpi_mrecv_drops_data.md) there as it had in 4.1.4: all 40 cases were wrong. Its source also has the faults of
[`MPI_Bsend_init`](mpi_sends_from_wrong_offset.md) and of [copies within a rank](mpi_local_copy_drops_tail.md), up to 5.0.10.

**Cause.** The repairs were made only in version 4.

**Fix.** Those of `pml/cm` and of copies are made in version 5 too, whose table has one entry more.

**Test.** The programs of `mpi_mrecv_drops_data` and `mpi_local_copy_drops_tail`, by hand: Debian 12 has no Open MPI 5.

**Cost.** `MPI_Bsend_init`, and `MPI_Imrecv` of data that is not contiguous, are refused in every release of version 5.
