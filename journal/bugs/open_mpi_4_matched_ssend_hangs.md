# On Open MPI 4, a synchronous send that `MPI_Mrecv` received never returned

**Found by.** mpi4py's tests.

**How it showed.** `MPI_Ssend` hung, and so did mpi4py's `ssend`, since its `recv` uses a matched probe.

**Cause.** `mtl/ofi` answers a synchronous send only from an ordinary receive.

**Fix.** The plug-in sends the answer when the claimed message is received. It has Open MPI add all peers at the start, so as to know the sender. Another `mtl_ofi_tag_mode` than the default is not repaired.

**Test.** The scenario of this name.
