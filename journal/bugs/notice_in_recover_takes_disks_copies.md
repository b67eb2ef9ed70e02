# Machines that left within `recover` took the only files of some parts

**Found by** an independent test of a86206d6, made by a model. Three of five machines left on notice while the job waited for replacements. The last two then left with status 0, and a later job on their disks got `data_lost`.

**Cause and fix.** Within `recover`, copies were handed on only in memory. The leavers now [pass their files on too](team_on_notice_takes_its_disk.md).

The test showed a second fault. If the last save came before the notice, `resize` spread the version by a restore, which made the ledger forget that it was flushed. The last ranks then never left. It is now noted again.

**Test.** The scenario of this name.
