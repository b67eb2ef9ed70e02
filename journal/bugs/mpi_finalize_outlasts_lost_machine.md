# An MPI job outlasts a machine that is lost after its last message

**Found by** the model that fixed [the loss after `MPI_Finalize`](mpirun_outlasts_machine_lost_after_finalize.md).

**How it shows.** A machine is cut off when its rank has nothing left to do but finalize. After 30 s the job has not ended, on Open MPI 4, Open MPI 5 or MPICH. The same runs over each MPI's TCP had not ended either.

**Cause.** Only the launcher waits for that machine. No operation names it, and its witness gives no signs of life yet.

**Fix.** `sennit mpirun` [watches each machine](../mpi-lost-machines.md) through the library.

**Test.** The scenario of this name.
