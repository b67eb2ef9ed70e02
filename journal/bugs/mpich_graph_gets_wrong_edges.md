# On MPICH, `MPI_Dist_graph_create` gave ranks wrong edges

**Found by.** mpi4py's tests.

**How it showed.** On busy cores, `test_comm_topo` found four edges in place of three, or hung, in 6 of 8 runs. It failed in 5 of 8 over libfabric's `tcp`.

**Cause.** MPICH 5.0.2 probes for a message of edges from any rank, takes its size, and then receives from any rank. A message in shared memory can come between the two, and is preferred.

**Fix.** The plug-in redirects the program's imports of that call. Its own version tells both ends of each edge by an all-to-all, and calls `MPI_Dist_graph_create_adjacent`.
That missed libraries which are loaded after `MPI_Init`, so it also changes the call's entries in MPICH's table of symbols (`mpich_late_library_gets_wrong_edges`).

**What is left.** A static MPICH has no such table, and is now refused. An address that `dlsym` gave before `MPI_Init` is missed, which is [a limit](../limits.md).

**Not chosen.** `MPIR_CVAR_NOLOCAL=1` would take shared windows from every program.

**Test.** The scenario of this name. Without the fix, each rank had 1 to 142 wrong graphs of 500.
