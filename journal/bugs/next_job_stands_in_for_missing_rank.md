# What happened

Two machines each ran `sennit run A; sennit run B`. A's rank 1 failed before it joined, and B's rank 1 then started job A with A's rank 0. Ranks with different values of `TORCHELASTIC_RUN_ID` likewise started one job.

**Cause.** A job's name was compared only once the job had started, since its machines may run different commands.

**Fix.** A rank that has ended under the server's own command is taken again only under that. A name that the launcher gives to all ranks is always compared.

**Tests.** `OtherJobs.ARankOfTheNextJobDoesNotStandIn*`, `OtherJobs.RanksThatTheirLaunchersHaveNamed*`, `RegistryTest.TakesNoOtherCommand*`. **Cost.** After such a failure, a corrected command must be given on all machines.
