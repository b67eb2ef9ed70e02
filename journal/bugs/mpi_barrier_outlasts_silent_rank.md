# MPI_Barrier of four ranks waited for ever for a silent one

**How it showed.** With two or three ranks, a pause of 15 s before a barrier ended the job after 9 s. With four, the others waited it out. **Found by** the test of [another fix](mpi_win_free_succeeds_for_silent_rank.md).

**Cause.** For some sizes Open MPI chooses its linear barrier, whose root receives from any rank. So nothing that was pending named the silent one.

**Fix.** `sennit mpirun` chooses recursive doubling, in which every receive names its sender. Under plain `mpirun`, give `--mca coll_tuned_use_dynamic_rules 1 --mca coll_tuned_barrier_algorithm 3`.

**Test.** `tests/bugs/mpi_win_free_succeeds_for_silent_rank`, whose job of four fails without this.

**Cost.** Open MPI's own choice may be faster at some sizes. That was not measured.
