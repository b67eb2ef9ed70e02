# What happened

Another user could make a file at the name of a machine's [count of launches](late_rank_joins_next_job.md). Every launch there was then the first. That let a failed job's late rank join the next job,
and the machine could never catch up with the others' counts.

**Cause.** The name in `/tmp` can be foreseen, and there was no second one.

**Fix.** If the name is taken, the file gets a random suffix. It is found again by listing the folder, and by its owner.

**Test.** `SharedFolder.AnotherUsersFileAndLeaseNeitherBlockNorStopTheCountOfLaunches`.

**Cost.** The first launch at a root lists `/tmp`.
