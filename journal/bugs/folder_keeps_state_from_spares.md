# Members that all left took the work with them, although spares waited

**Found by** an independent test of a86206d6, made by a model. With a folder on own disks, all members left on notice with status 0. A later job on the spares' machines got `data_lost`.

**Cause and fix.** Any folder was taken to outlive the leavers. They now [copy their files to the spares](team_on_notice_takes_its_disk.md). The job still ends, as the guide says, and the next goes on from those.

**Test.** The scenario of this name.
