# An MPI job outlasts a machine that is lost after its last message

**Found by** the model that fixed [the loss after `MPI_Finalize`](mpirun_outlasts_machine_lost_after_finalize.md).

**How it shows.** A machine is cut off when its rank has nothing left to do but finalize. After 30 s the job has not ended, on Open MPI 4, Open MPI 5 or MPICH. The same runs over each MPI's TCP had not ended either.

**Cause.** Only the launcher waits for that machine. No operation names it, and its witness gives no signs of life yet.

**State.** It is open. Signs of life throughout would send two lines a second from every rank through the launcher, and into the files of `--output-filename`. Short keepalives would end jobs for outages that nobody waits on.

**Test.** The scenario of this name is expected to fail.
