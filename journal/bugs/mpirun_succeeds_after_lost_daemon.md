# `sennit mpirun` exited with 0 after a daemon died

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** No rank finished, and the status was 0.

**Cause.** Open MPI 5's launcher gives that status, and it was passed on.

**Fix.** The status is 0 only if every rank's end was reported. See [the account of ranks](../mpirun-roster.md).

**Test.** The scenario `mpirun_succeeds_after_lost_daemon`.

**Cost.** An idle shell for each rank.
