# A late spare or an early failure gave an older version

**Found by** the model that wrote the fix of [spares_disks_are_overlooked](spares_disks_are_overlooked.md). Step 10 was durable on a machine that came 8 s late as a spare, or that failed before the restore. The job restored step 9 with no error.

**Cause.** A disk that could not be asked counted as empty, and one whose machine had been only a spare or in another team knew nothing of the later version.

**Fix.** What could not be seen is not lost, and is never outranked. Every machine of a job gets the mark of each epoch's first durable version. A restore that lacks machines, and finds a version that is not whole or may be outdated, waits one peer timeout for them, and then refuses. [Unseen disks](../unseen-disks.md) has the options, and what remains.

**Tests.** The scenarios `late_spare_gives_older_version`, `early_failure_gives_older_version`, `absent_spares_give_older_version` and `chained_jobs_with_early_faults`.

**Cost.** An epoch's first write takes two more round trips and a sync on each other machine. It waits about 1 s for a machine that is silent, which may then stay unmarked. A job that lacks machines learns 8.5 s later of a part that is truly lost.
