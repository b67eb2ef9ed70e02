# What happened

`MPI_Gather` of three rows of a subarray left the root's own last 388 values unwritten, and so did a put into a rank's own window. Nothing failed. It happens on any transport.

**Cause.** Open MPI copies between two datatypes in pieces of 64 KiB. If the last piece holds only the end of one run of bytes, `opal_pack_homogeneous_contig_with_gaps` reports that it has filled no piece, and nothing is unpacked.
The source of 5.0.10 has the same lines.

**Fix.** The plug-in redirects `libmpi`'s calls of `opal_convertor_pack`, which lies in another library, and corrects that count (`imports.cpp`, and `Pack` in `open_mpi_repairs.cpp`).

**Test.** The scenario `mpi_local_copy_drops_tail`.

**Cost.** The plug-in writes one entry of `libmpi`'s table of imports, and each such call takes one call more.
