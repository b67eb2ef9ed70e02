# MPI_Win_free succeeded although a rank had not called it

**How it showed.** One rank was paused for 15 s. Another's `MPI_Win_free` returned `MPI_SUCCESS` after 9 s, so the program could free memory that the first still meant to reach. **Found by** a tester of the repairs of Open MPI.

**Cause.** [A failed receive ends the job](mpi_get_succeeds_without_data.md), unless its context is on the stack, as that of `MPI_Recv` is. So are those of Open MPI's blocking collectives, and `osc/pt2pt` ignores the failure of its barriers.

**Fix.** The exception is only for a receive that fails inside `MPI_Recv` itself.

**Test.** The scenario `mpi_win_free_succeeds_for_silent_rank`. It used to tell an early return by a clock, which a slow barrier could mislead either way. Now the last rank leaves a mark just before its call, and every return without the mark is early.

**Cost.** With `MPI_ERRORS_RETURN`, a blocking collective never returns a lost rank's error: this rank exits with status 1.
