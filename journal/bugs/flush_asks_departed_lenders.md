# A team that has only restored is slow to leave after others have left

**Found by** the model that wrote the test of [team_on_notice_takes_its_disk](team_on_notice_takes_its_disk.md). Four teams restored from their own disks, saved nothing, and left on notice in turn. The second took 9 s, and the third 17 s, in each of eight runs.

**Cause.** The flush of a restored version surveys the lenders that the restore had found. It waited a peer timeout for each that had left since, and so did a first save.

**Fix.** `Borrower::ask` puts no question to a member that the job has lost since it was found. It turns to another process of that machine, or counts the disk as lost, as it did after the wait.

**Cost.** None.

**Test.** The scenario of this name.
