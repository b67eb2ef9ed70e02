# The marks on other machines get in the way of backups

**Found by** an independent test of 897ed339, made by a model. `verify` fails on one team's own disk, for the other teams' marks. A spare's mark also outranks a backup that was put back only on the members' disks.

**Why it stays.** Each case has a twin with the same bytes, in which passing the mark over would lose data with no error.

| case | its twin |
|---|---|
| `verify` is given one team's disk on purpose. | A backup lacks the other team's machine by mistake. That is [verify_passes_folder_without_a_team](verify_passes_folder_without_a_team.md). |
| The members' disks were put back to version 2, and a spare has the mark of version 4. | Those machines sat out the job that flushed version 4. That is [later_spare_is_never_told](later_spare_is_never_told.md). |

So both are refused. To verify one team, name its checkpoint's own folder. The guide and the restore's error say to remove the folder on the other machines too.

**Test.** The scenario of this name, which is expected to fail.
