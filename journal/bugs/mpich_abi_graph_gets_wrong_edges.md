# With the standard ABI, MPICH's calls were not repaired

**Found by** a model that tested 869f71c4.

**How it showed.** A program that was built by `mpicc_abi` got [wrong edges](mpich_graph_gets_wrong_edges.md) in up to 227 of 500 graphs.

**Cause.** The repairs knew only the handles and constants of MPICH's own ABI.

**Fix.** Both repairs, that of `MPI_Rget` too, take the ABI as a parameter.

**Test.** The scenario of this name.
