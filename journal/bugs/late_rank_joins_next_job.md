# What happened

Two machines each ran `sennit run A; sennit run B` with one root. A failed on the first before it had started, and A's rank on the second came more than 6 s later. That rank started a job with B's.
If A's machines had different arguments, B's rank could also stand in for A's. Ranks that were started by hand did both.

**Cause.** A job may consist of different commands, and the server saw nothing else to go by.

**Fix.** Each machine counts its launches at a root (`succession.hpp`). `sennit run` counts for its ranks, and a rank that is started by hand counts in `join`. Once a launch has failed to start a job, different commands make one only if they have
the same place in that count. A rank that is behind the server is refused at once, so that its script goes on, and one that is ahead waits. A command that is repeated keeps its earlier places, so a retry on one machine still joins.
A machine that is admitted takes the root's count, and [one that was not in its last job](unrelated_counts_refuse_job.md) counts from its own last. With the count, waiting ranks are now also told of a rank of another command that has ended without arriving.
`SENNIT_JOB_NAME` stands for the command if it is set, and then only equal names make a job.

**Tests.** The scenario `late_rank_joins_next_job` has the trial that `mixed_commands_join_another_job` used to have, and seven more. It also demands that B runs. `RegistryTest.TakesAnotherCommandOnlyFromTheSamePlace*`, `OtherJobs.AMachineThatMissed*`.

**Cost.** A file of 24 bytes in /tmp for each root at which a machine has launched a job of several machines, or for each rank that is started by hand. It stays, and counts for an hour. Requests and tables have 8 bytes more.
If a start has failed, and a job of mixed commands is then launched with a corrected command on only some machines, the others are refused. They are taken when they have been started as often, or when the job has a name. The error says so.

**A failed attempt** reset the counts when a job started. But a job can start with a rank that has died, so machines disagreed on whether it had, and later jobs mixed in 4 of 240 scripts with random kills. Noting each admission did not close that.

**Rejected.** Refusing all mixed commands without a name would break every job that passes a machine its number. Comparing only the program does not tell `python a.py` from `python b.py`. Remembering which command has failed
does not help if that job was mixed itself. A scheduler's job number is the same throughout a script.

**What is left** [cannot be known](mixed_commands_join_another_job.md).
