# On Open MPI 5, the first receive from a rank on a lost machine got no error

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** The rank was still waiting after 570 s.

**Cause.** Open MPI asks a peer's daemon for its address at the first use, so no receive reached the plug-in.

**Fix.** The plug-in raises `mpi_add_procs_cutoff`, so all peers are looked up in `MPI_Init`.

**Cost.** `MPI_Init` does work for each rank of the job. That was not measured at scale.

**Test.** The scenario of this name.
