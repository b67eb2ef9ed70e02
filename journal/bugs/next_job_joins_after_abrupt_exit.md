# What happened

**Open.** What is left of [next_job_joins_the_last](next_job_joins_the_last.md). Under hand-set `RANK` and `WORLD_SIZE`, a script runs two jobs on one port. If a rank leaves the first by `_exit(0)` or by a failure,
while its rank 0 is still there, that rank of the second job is taken for its restart, and its messages are delivered.

**Cause.** No launcher names the job or sees the exit, and the process runs no exit handler. What the library can see is then exactly what it sees of a crash and a restart, which must rejoin.

**Attempts.** A report as the job is closed does not know the exit status, and would bar the restart of a rank that has failed with an exception. A hash of the process's arguments would bar a restart that has gained a flag,
as in `restarted_root_joins_nothing`, and would not tell two runs of one command apart. A port or a `TORCHELASTIC_RUN_ID` for each job avoids it.

**Test.** `tests/bugs/next_job_joins_after_abrupt_exit`, an expected failure.
