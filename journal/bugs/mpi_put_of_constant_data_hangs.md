# On Open MPI 5, an `MPI_Put` of read-only data never returned

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** The put spun. A window on such data failed, on MPICH too.

**Cause.** The MPIs ask for the right to write in every registration, which the library refuses for read-only pages, and `osc/rdma` retries for ever.

**Fix.** The plug-in makes a range sparse if it lacks a right when it is registered. Each access is then checked, and one that would fault fails with `FI_EACCES`.

**Test.** The scenario of this name.
