# Under ULFM, `sennit mpirun` exited with 0 when no rank had survived

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** One rank was paused and the other killed, and the status was 0.

**Cause.** Nobody announced the last rank's death.

**Fix.** A rank's witness announces its death. See [the account of ranks](../mpirun-roster.md).

**Test.** The scenario `ulfm_job_without_survivors_succeeds`.

**Cost.** An idle shell for each rank.
