# A restarted `MPI_Bsend_init` sent many times its data on Open MPI 5.0.11

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** Three messages of 5,000 doubles had 5,000, 40,000 and 320,000.

**Cause.** `MPI_Start` replaces a request that is under way, and takes its size in bytes for the count.

**Fix.** The plug-in makes the request one of bytes, for which the two are equal.

**Test.** The scenario `mpi_bsend_init_sends_other_memory`.

**Cost.** Data that is not contiguous is refused.
