# On MPICH, `MPI_Isendrecv_replace` of a subarray gave wrong data

**Found by** an independent test of a86206d6, made by a model.

**How it showed.** A ring shift of a subarray that starts at element 2 succeeded, and all four elements were wrong. It does so over libfabric's `tcp` too.

**Cause.** MPICH 5.0.2 packs the data, and sends the copy with the original datatype. The source of 5.1 has the fix.

**Fix.** The plug-in replaces the call and its form for large counts, [as it does `MPI_Dist_graph_create`](mpich_graph_gets_wrong_edges.md), and with the same limits. It sends its own copy by `MPI_Isendrecv`. The copy is an attribute of a datatype, which MPICH frees when the send has ended.

**Cost.** Each such call makes a datatype.

**Test.** The scenario of this name, in both of MPICH's ABIs. `mpich_early_address_misses_repair` concerns [the limit that is left](../limits.md).
