# On Open MPI 5, `MPI_Comm_spawn` across hosts killed a daemon of the launcher

**Found by.** The project's own tests.

**How it showed.** `spawned_ranks_need_no_settings` failed with "PRTE has lost communication with a remote daemon". Repeated, 39 of 40 jobs lost one, mostly after their result, and so did 10 of 12 over libfabric's `tcp` and 2 of 40 over `btl tcp`. The launcher exits with 0 then, so it showed only once [the status was true](mpirun_succeeds_after_lost_daemon.md).

**Cause.** A core showed a corrupt heap in `prted`. In all of PRRTE 3.0 that was read, the end of `PMIx_Connect` destroys the second element of an array that may have only one. A first guess, that the daemon wrote its log to a closed descriptor, was wrong.

**Fix.** The plug-in has Open MPI 5 call `PMIx_Fence` in its place, which takes the same arguments. Then none of 12 jobs lost a daemon.

**Test.** `spawned_ranks_need_no_settings`.
