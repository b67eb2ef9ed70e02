# Early small `MPI_Send`s grew the sender without a bound

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** 200,000 sends of 4 KB took 833 MB on Open MPI 5 and on MPICH.

**Cause.** These MPIs inject `MPI_Isend` too, [which must not wait](mpich_isends_hang_at_two_mib.md), so the limit on copies was lifted for all sends.

**Fix.** The limit is back. A send that finds it reached takes a backtrace. If it is an `MPI_Send`'s own, it joins a window of 128 for its thread, or waits. Any other passes. So a blocking send waits only for earlier blocking sends of its thread, which a safe program must allow.

**Not chosen.** A backtrace for every send would slow all of them. A smaller `inject_size` would make two ranks that both send a few bytes first hang.

**Cost.** A backtrace for each send beyond the limit. Nothing holds back `MPI_Isend`, the sends of collectives, or an MPI without dynamic symbols.
On Open MPI's own TCP a loop of `MPI_Isend` and `MPI_Wait` does not grow the sender. Here MPI calls an injected request complete, so its wait never reaches the plug-in.

**Test.** The scenario of this name.
