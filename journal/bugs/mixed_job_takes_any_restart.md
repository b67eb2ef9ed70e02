# What happened

The ranks of a job had different arguments. One crashed, and a rank of another job with the same root was taken for its restart, or with `survive` for its replacement.

**Cause.** A newcomer was compared with what all the job's commands had in common, which was nothing.

**Fix.** It is compared with the command that its own rank began the job with. The bootstrap server keeps those. With `survive` they are in the view as well, since the server may go. A candidate with another command never says that it is ready, and waits for that job to end.

**Tests.** The scenario `mixed_job_takes_any_restart`, `RegistryTest.ARestartInAJobOfMixedCommands*`.

**Cost.** In a surviving job of mixed commands, the table and the view have 12 bytes for each run of ranks with one command. A restart with other arguments than its predecessor's must say that it is one, as in any other job:
by `--join`, `SENNIT_JOB_RESTARTS` or a `SENNIT_JOB_NAME`.

**A changed test.** The chaos worker of surviving jobs is such a program: each life gets another `--seed`. Its replacements were no longer taken, so they now set `SENNIT_JOB_RESTARTS`. Its faults, workload and verdicts are unchanged.
