# Open MPI's collectives went wrong if their ranks gave different datatypes

**Found by** an independent test of a86206d6, made by a model. The last two cases were then found in Open MPI's source, and the last also by that test.

| call | how it showed | cause |
|---|---|---|
| `MPI_Gather` into a resized column type, on two hosts of two ranks | Version 5 succeeded with 5 of 24 elements wrong. | `coll/han`: it was right without that. |
| `MPI_Bcast` of one vector to plain numbers, on the same | Version 5 hung. | The same. |
| That broadcast with 1.2 MB among 16 ranks | Versions 4 and 5 gave `MPI_ERR_TRUNCATE`. | Two algorithms of `coll/tuned` cut the data between elements. |
| `MPI_Allgatherv` in which some ranks send one row and others its numbers | Versions 4 and 5 hung. | Each rank chooses the algorithm by its sent type's size times the received counts. |

**Fix.** The rule is that what the ranks must agree on may depend only on numbers of bytes (`coll_datatypes.cpp`). The layer turns `coll/han` off, gives the two broadcasts bytes, and makes such an `MPI_Allgatherv` in place, where the choice is right.

**Not chosen.** `--mca coll ^han` in `sennit mpirun` would miss other launchers, and users who give that parameter themselves. To force one algorithm would slow the sizes that it does not suit.

**Cost.** Open MPI 5 loses its collectives in two levels, which was not measured. Those two broadcasts copy data that is not contiguous, and use a binomial tree above 1 GiB.

**Not tried.** Open MPI 4.0 chooses other algorithms, and a build that hides the symbols of `coll/tuned` keeps the last two faults.

**Tests.** The scenario of this name, `open_mpi_allgatherv_hangs_with_own_types` and `mpi_collectives_mix_datatypes`.
