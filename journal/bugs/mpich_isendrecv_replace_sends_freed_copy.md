# The repair of `MPI_Isendrecv_replace` sent a freed copy

**Found by** an independent test of 129bbd71, made by a model. With the source `MPI_PROC_NULL`, a large exchange across hosts crashed or sent wrong data.

**Cause.** The copy lasts as long as its datatype. MPICH makes a plain send there, which holds no reference to a contiguous type.

**Fix.** Nothing is received in that case, so the caller's buffer is sent, and no copy is made.

**Test.** The scenario of this name. Without the fix it counted 3,685 wrong elements in both ABIs.
