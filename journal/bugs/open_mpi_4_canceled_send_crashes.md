# On Open MPI 4, `MPI_Cancel` of a send crashed

**Found by.** A tester, which was a model.

**How it showed.** The rank died of a segmentation fault. Over `btl tcp` the program was right.

**Cause.** `mtl/ofi` reads the request's communicator before it looks at its type, and a send sets none.

**Fix.** The plug-in returns first for a send. As on every transport of Open MPI's, the send is not cancelled, and completes when it is received.

**Test.** The scenario of this name.

**A lead that was no bug of ours.** Under ULFM a loop of `MPI_Irecv`, `MPI_Cancel` and `MPI_Wait` gets no message, since `pml/ob1` polls in none of them. It got none in 3 s over `btl tcp` either, and on both a later `MPI_Recv` had it.
