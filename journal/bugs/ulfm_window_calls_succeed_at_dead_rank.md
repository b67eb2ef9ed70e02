# Under ULFM, gets, puts and atomics succeeded at a dead rank

**Found by** a model that tested 869f71c4.

**How it showed.** After a rank was killed, `MPI_Get` and `MPI_Win_flush` returned `MPI_SUCCESS` with no data.

**Cause.** Open MPI's `osc/rdma` counts a failed access as done.

**Fix.** The plug-in notes each rank at which an access has failed. From then on a flush, unlock, fence or `MPI_Win_complete` returns `MPI_ERR_PROC_FAILED` on every window that has this rank.
That holds for a live target too, since another member may keep its lock and its address.

**Test.** The scenario of this name.
