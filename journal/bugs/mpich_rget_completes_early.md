# On MPICH, an `MPI_Rget` into a sparse datatype completed without its data

**Found by.** A tester, which was a model.

**How it showed.** After `MPI_Wait`, all 1,000 elements of a vector were missing. They were over libfabric's `tcp` too.

**Cause.** If a datatype's blocks are shorter than `MPIR_CVAR_CH4_IOV_DENSITY_MIN`, MPICH 5.0.2 reads into its own buffer, and unpacks that only when the window is synchronized.

**Fix.** The plug-in sets that variable to 0 through `MPI_T`, under any launcher. `sennit mpirun` also sets it, for a static MPICH.

**Cost.** A put or get of such a datatype is now one operation for each block. Turning MPICH's native accesses off instead would have made every access wait for its target to call MPI.

**Test.** The scenario of this name.
