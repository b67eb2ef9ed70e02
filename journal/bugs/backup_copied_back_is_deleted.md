# A backup beside a later job's lower version was deleted

A tester, which was a model, found it. Version 100 was put back into a folder in which a new job had saved version 3. The next job restored 3, and removed 100.

**Cause.** A second history was looked for only on disks that the later job had never claimed.

**Fix.** Every commit of an earlier job counts, in a restore, in a write and in `sennit checkpoint verify`.

**Test.** `OnDisk.ABackupBesideALaterJobsLowerVersionIsNeitherPassedOverNorRemoved`.

**Cost.** If a job saves afresh after `data_lost`, and dies before it has removed the lost version, the next is refused until somebody removes that.
