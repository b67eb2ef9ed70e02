# What happened

What was left of [next_job_joins_the_last](next_job_joins_the_last.md). Under hand-set `RANK` and `WORLD_SIZE`, a script ran two jobs on one port. A rank left the first by `_exit(0)` or by a failure.
That rank of the second job was taken for its restart, or with `survive` for its replacement, and its messages were delivered. torchrun's default name, `none`, was taken for a name.

**Cause.** No launcher names the job or sees the exit. What the library sees is then what it sees of a crash and a restart, and it assumed the restart.

**Fix.** It no longer assumes. Either the newcomer says that it is a restart, by `SENNIT_JOB_RESTARTS`, or the job has asked for restarts, by `survive` or a `refresh`. In the second case the process's own arguments
count as a launcher's command does. Any other newcomer waits for the next job. It still probes the rank's holder, so that a second claimant is refused at once.

**Tests.** The scenario `next_job_joins_after_abrupt_exit`, **which was extended** from one trial to six, and now also demands that the second job runs. All six failed. `Restart.UnderHandSetVariables*`, `RegistryTest.WithoutALauncher*`.

**Cost.** Under hand-set variables, a restart that gains a flag, or whose job never calls `refresh`, needs the variable; its error says so. The first restart may wait 2 s for a `refresh` to have been heard.
Ranks that differ in their arguments share no relay, so the root has a session for each. One more kind of notice.

**What is a restart by definition.** The job's own command, for a rank that has not exited in order, in a job that asks for restarts. For jobs of mixed commands see [mixed_job_takes_any_restart](mixed_job_takes_any_restart.md).

**Attempts.** A report as the job is closed does not know the exit status. The arguments alone do not tell two runs of one command apart.
