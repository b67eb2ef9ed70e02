# On Open MPI 4, one-sided calls pass another rank's exclusive lock

**How it showed.** Open MPI 4.1.4 under `sennit mpirun`, default settings, no fault. Four ranks each add 1 to a counter 500 times: `MPI_Win_lock(MPI_LOCK_EXCLUSIVE)`, `MPI_Get`, `MPI_Win_flush_local`, `MPI_Put`, `MPI_Win_unlock`.
1,473 of the 2,000 additions were lost, and every call succeeded. An `MPI_Compare_and_swap` under `MPI_Win_lock_all` passed the lock too, if the window's last epoch had been ended by `MPI_Win_fence(0)`.

**Found by** the developer of [the fix of reordered accumulates](mpi_accumulates_are_reordered.md), in reading `osc/pt2pt`. Two testers found the first case by themselves at the same time, and `count.c` is from one of them.

**Cause.** A target carries out whatever it gets, so the origin must hold its calls back until the lock is granted. The local flushes send them at once.
And a fence sets a flag that allows sending, which `MPI_Win_lock_all` does not clear.

**Fix.** A local flush first waits for the grants of its targets. The first `MPI_Win_lock_all` after a fence begins with an empty epoch, whose end clears the flag. That asks no other rank.

**Cost.** The first local flush of an epoch takes one more round trip, and waits for whoever holds the lock, and until its target next calls MPI.

**Test.** The scenario `mpi_calls_pass_window_lock`.
