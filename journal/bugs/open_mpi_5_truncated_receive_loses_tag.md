# On Open MPI 5, a truncated receive of any tag reported tag 0

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** The status did not have the message's tag.

**Cause.** `mtl/ofi` gives a failed receive the tag that it was posted with.

**Fix.** The plug-in puts the message's tag into the request first.

**Test.** The scenario `open_mpi_5_truncated_receive_loses_tag`.

**Cost.** None.
