# A team that has only restored is slow to leave after others have left

**Found by** the model that wrote the test of [team_on_notice_takes_its_disk](team_on_notice_takes_its_disk.md). Four teams restored from their own disks, saved nothing, and left on notice in turn. The second took 9 s, and the third 17 s, in each of eight runs.

**Likely cause.** The flush of a restored version surveys the lenders that the restore had found. It waits a peer timeout for each that has left since. This was read from the code, and not traced.

**State.** It is open, and has no test yet. That scenario shows it if its second job saves nothing.
