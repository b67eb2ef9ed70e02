# On Open MPI 4, locks with `MPI_MODE_NOCHECK` hang

**How it showed.** Open MPI 4.1.4 under `sennit mpirun`, default settings, no fault, two ranks. Both cases pass without the assertion and under plain `mpirun`.

- After `MPI_Win_lock_all(MPI_MODE_NOCHECK)`, one `MPI_Put` and `MPI_Win_unlock_all`, the target's exclusive lock is never granted.
- Under `MPI_Win_lock(..., MPI_MODE_NOCHECK, ...)`, an `MPI_Put` of more than 8 KiB never returns.

**Found by** a reviewer of one-sided calls, from a lead of their developer.

**Cause.** Under `MPI_Win_lock_all`, `osc/pt2pt` asks for a rank's lock at the first call whatever the assertion, but with it the unlock only flushes.
And a long call waits for a flag that only a grant sets, while `MPI_Win_lock` with the assertion asks for none.

**Fix.** The plug-in leaves the assertion out, which MPI allows.

**Cost.** Such an epoch pays the round trip of an ordinary lock, and its first local flush waits until the target calls MPI. Conflicting locks with the assertion, which MPI forbids, now wait for each other.

**Test.** The scenario `mpi_nocheck_lock_hangs`.
