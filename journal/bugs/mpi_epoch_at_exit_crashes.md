# MPI_Win_post or MPI_Win_start crashed in an exit handler

**How it showed.** On Open MPI 4, a program used its windows and finalized in a handler that it had given to `atexit` before `MPI_Init`. Every run ended in a segmentation fault. **Found by** a second tester of the plug-in.

**Cause.** [The fix for silent targets](mpi_flush_outlasts_silent_target.md) keeps each epoch's group in a static table. The plug-in is loaded in `MPI_Init`, so that table was destroyed before older handlers ran, and before the destructors of the program's globals.

**Fix.** The table is never destroyed.

**Test.** The scenario `mpi_epoch_at_exit_crashes`.

**Cost.** None.
