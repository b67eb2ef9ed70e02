# What happened

Machines had run jobs at a root, and one was then exchanged, or lost its /tmp. The next launch failed before it had started, as one on a new machine often does.
From then on every job of mixed commands was refused, or waited for `join`'s timeout: as many times as the root had had jobs, or until nobody had tried for an hour.

**Cause.** [The counts of launches](late_rank_joins_next_job.md) were compared after any failure, although they had begun at different times.

**Fix.** A launch also says how many have failed since its machine last started a job. No job starts without a rank from each of its machines. So a first arrival whose count has not passed the other machine's last start
was not in that job, and then both count from their own last starts. A machine takes the root's count when it is admitted, and not only at the start, which it may miss.
Machines are thus never further apart than their failed launches since then. A server that has outlasted its job stands for the next launch, where it used to keep that waiting.

**Tests.** The scenario `unrelated_counts_refuse_job`, `RegistryTest.MachinesThatWereNotInOneJob*`, `RegistryTest.AServerThatOutlasts*`, `OtherJobs.ANewMachineThatMissed*`.

**Cost.** 8 bytes in a notice. If a new machine's ranks die between their admission and its notice, and the job starts, that machine is one place ahead, as if its launch had failed alone.
