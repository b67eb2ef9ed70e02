# A saved team or name passed for new

**Found by** a review of [the rule about disks](../rolls.md), made by a model. At 9eaccee6 every job that found nothing began afresh, and this is what is left of that.

**How it showed.** Team 0 saves, and its machine fails. Team 1 then saves and flushes on its own disk. A later job has the first machine and an empty one. Team 1 is told that nothing was saved, though the user has given no word.
The same happens to a second checkpoint that is first saved once its job has lost most of the disks of the first. No file is removed, and a job that later has both histories is refused.

**Cause.** A name or a team needed no `may_start_fresh` if the folder has another and no disk has its sign. But nothing makes that sign reach the disks which vouch for the folder. The model has only one checkpoint, so it could not show this.

**Fix.** The first option below. A program gives the word in code to a checkpoint that may be new, and a team may give `teams_redo_lost_work`.

| option | cost |
|---|---|
| Ask for the word whenever there is no version. | A program with a checkpoint or a team that has not saved yet needs the word at every launch, also in a shared folder. So a sign now refuses that word alone. |
| Let a first write count only once its sign stands beside enough tokens of every other checkpoint in the folder, and let a new team need a quorum of the team that vouches for it. | A team could not make its first version durable while another team's machines are gone. It needs a model of several checkpoints. |

**Tests.** `untold_team_passes_for_new` and `untold_name_passes_for_new`.
