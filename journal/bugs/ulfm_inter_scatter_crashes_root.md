# Under ULFM, `MPI_Scatter` on an intercommunicator crashed its root

**Found by** a model that tested 869f71c4.

**How it showed.** With no fault, the root got SIGSEGV.

**Cause.** [Leaving `coll/inter` out](ulfm_inter_gather_succeeds_without_data.md) gave the call to `coll/basic`, whose root waits for the memory behind its array of requests.

**Fix.** The plug-in makes the call by that component's `MPI_Scatterv`. It cannot in an Open MPI that was linked with `-Bsymbolic-functions`.

**Test.** The scenario of this name.
