# A rank of the next job joined the last one

Two machines each ran `sennit run A; sennit run B`. B's rank 1 met A's server, which took it for a restart, and its message reached A's rank 0. With `survive` it was refused, and B never ran.

**Cause.** Nothing named a job, and the server took every unknown arrival for a restart.

**Fix.** A started job has a `JobId`, and before that a `JobName` from its launcher (root, and command or step). Requests, announcements and referrals carry them. A rank's exit with status 0 is
reported to the server, by `sennit run` or, under torchrun-style variables, by the process. An arrival that is not a restart gets a notice, and is repeated until the next server takes it.
A process that has found a finished job starts over.

**Tests.** The scenario `next_job_joins_the_last`, `OtherJobs.*`, `RegistryTest.ARankOfTheNextJob...`. The older tests of the registry now give the job's identity, and expect a notice where a replacement got a refusal.

**Cost.** A new format. Without `survive`, a launcher that outlasts the root's machine waits 1 s for it at its end, and so does a rank under torchrun-style variables. A replacement with another command needs `--join`.
One that comes by the same command after the job has finished waits for a next job, where it was refused at once.

**What cannot be told apart.** A newcomer with the same command, for a rank that has failed, is what a restart looks like. For hand-set variables, see [next_job_joins_after_abrupt_exit](next_job_joins_after_abrupt_exit.md).
