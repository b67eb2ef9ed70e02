# Under ULFM, `MPI_Allreduce` succeeded with a wrong sum

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** After a kill, survivors got `MPI_SUCCESS` with one machine's sum.

**Cause.** Open MPI's `coll/han` drops the errors of its inner collectives.

**Fix.** Under ULFM, `sennit mpirun` leaves that component out.

**Test.** The scenario `ulfm_allreduce_succeeds_with_wrong_sum`.

**Cost.** Collectives under ULFM are not hierarchical.

Thirteen collectives were then tried on three hosts of two ranks, each with three victims, of which one had 1 element and two 30,000. None succeeded with a wrong result, and all 39 jobs ended.
