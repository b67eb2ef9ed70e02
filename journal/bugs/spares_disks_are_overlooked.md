# A job with spares overlooked the version on their disks, and deleted it

An independent test of c69290e7, made by a model, found it. A job began at step 20, grew onto the spares, and deleted their version 100.

**Cause.** A restore surveyed only its own ranks' disks, and any write of an earlier job counted as replaceable.

**Fix.** A survey and a load [borrow the disks](../unseen-disks.md) of the job's other machines. If a spare comes later than that, a write leaves its disk alone and fails.

**Test.** The scenario of this name, `spares_version_is_not_restored`, `spares_disk_is_unreadable` and `chained_jobs`.

**Cost.** While slots are empty, a restore that turns to the disk waits until its epoch is 2 s old.
