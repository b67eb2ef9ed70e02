# MPI_Barrier of four ranks waited for ever for a silent one

**How it showed.** With two or three ranks, a pause of 15 s before a barrier ended the job after 9 s. With four, the others waited it out. **Found by** the test of [another fix](mpi_win_free_succeeds_for_silent_rank.md).

**Cause.** For some sizes Open MPI chooses its linear barrier, whose root receives from any rank. So nothing that was pending named the silent one.

**Fix.** `sennit mpirun` chooses recursive doubling, in which every receive names its sender. Under plain `mpirun`, give `--mca coll_tuned_use_dynamic_rules 1 --mca coll_tuned_barrier_algorithm 3`.

**Test.** The scenario `mpi_win_free_succeeds_for_silent_rank`, whose job of four fails without this.

**Cost.** Open MPI's own choice may be faster at some sizes. That was not measured.

**An attempt to break it** by someone else found nothing. One rank was paused for 15 s in each of 13 jobs of 4 to 12 ranks: the first, the last, or one that recursive doubling treats apart because the size is no power of two.
The calls were `MPI_Barrier` on the world, a duplicate, a split, a shared-memory split and an intercommunicator, and `MPI_Ibarrier`, `MPI_Win_fence` and `MPI_File_close`. Each job ended with `peer_unreachable`, and no call returned early.
A pause of 4 s failed nothing. The wait comes back if the user overrules the choice, as with `--mca coll_tuned_use_dynamic_rules 0` or `--mca coll ^tuned`. Only Open MPI 4.1.4 on one machine was tried.
