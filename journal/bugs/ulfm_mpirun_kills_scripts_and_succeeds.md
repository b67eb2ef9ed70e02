# After a survived failure, `sennit mpirun` killed the ranks' scripts and exited with 0

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** Scripts that took 5 s to save the solver's results saved nothing.

**Cause.** The job counted as over once the processes that had opened the plug-in were gone.

**Fix.** A rank is over when its script is, and has its script's status. See [the account of ranks](../mpirun-roster.md).

**Test.** The scenario `ulfm_mpirun_kills_scripts_and_succeeds`.

**Cost.** An idle shell for each rank.
