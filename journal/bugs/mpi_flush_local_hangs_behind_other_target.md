# On Open MPI 4, `MPI_Win_unlock` and `MPI_Win_flush_local` hang if a read from another rank is pending

**How it showed.** Open MPI 4.1.4 under `sennit mpirun`, three ranks, default settings, no fault, every time. Rank 0 locks ranks 1 and 2, calls `MPI_Get` (or `MPI_Fetch_and_op`) on each, and calls `MPI_Win_unlock(1)`. That never returns, and nothing is printed.
So it is with `MPI_Win_flush_local(1)` under `MPI_Win_lock_all`. `MPI_Put`, `MPI_Win_flush` and `MPI_Win_flush_local_all` finish. The same program finishes under plain `mpirun`, and on Open MPI 5.0.7 on Sennit.
It also hangs on `ob1` if `osc/pt2pt` is chosen.

**Found by** a tester of the clients, with MPICH's test `lockall_dt_flushlocal`.

**Cause.** `sennit mpirun` chooses `osc/pt2pt`. Its unlock and its local flush send the buffered requests of their own target only, and then wait for the answers to all of the window's reads.

**Fix.** The plug-in notes the ranks that have been read from. While a flush or an unlock runs, it sends their buffers too, each once that rank has granted the lock. The check now also has the three fetching atomics, and `MPI_MODE_NOCHECK`.

**Rejected.** To send all buffers at once, as `MPI_Win_flush_local_all` does. A request would reach a rank whose lock another holds, and a call that follows only puts would wait for ranks that it does not need.

**Cost.** An entry in a set for each read. The call still waits for the other rank's lock and answer, as Open MPI means it to.

**Test.** The scenario `mpi_flush_local_hangs_behind_other_target`.
