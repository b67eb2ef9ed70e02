# One account of each rank's end

`sennit mpirun` must exit with 0 only if the job has finished, kill no work that is going on, and end. It inferred all three from what ranks said at `exit` under ULFM, so it missed deaths, aborts and scripts.

Now each rank starts a witness, a shell in a session of its own, which reports the end of the process and then of its script. `Roster` decides from those reports.

| option | verdict |
|---|---|
| Trust the launcher. | It waits for a lost machine, and Open MPI 5's exits with 0 after a lost daemon. |
| Start every rank under a wrapper. | MPICH has no flag for it, and it changes what the launcher says of signals. It is used under ULFM only, where nothing else gives a script's status. |
| Heartbeats from the witnesses. | They would fill the files of `--output-filename`, so they [begin only once a rank has no endpoint](bugs/mpirun_outlasts_machine_lost_after_finalize.md). |

These were wrong at first. The witness wrote to its script's standard error, which a script may have redirected; it now finds the launcher's pipe. A forked child kept that pipe open, and so held the job up.
After `MPI_Abort` under ULFM with a lost machine the command still hung, so the rank now announces the abort itself.

The scenarios in `endings_test.cpp` end jobs by finishing, abort, exit, kill, pause, cut and a lost daemon, on all three MPIs.
