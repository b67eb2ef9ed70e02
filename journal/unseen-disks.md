# Disks that a job cannot see

A restore used to survey only its members' readable disks. Spares, other teams and unreadable disks may have a later version. The options were weighed, and only the chosen ones built.

| option | verdict |
|---|---|
| Demand every disk of a version. | It breaks the promise that `copies` disks may be lost. |
| Refuse beside any unreadable disk. | So does that. Instead at most `copies` machines, and fewer than half, may be unreadable. That narrows the fault, and does not close it. |
| Notice afterwards that a version was overlooked. | Chosen. Numbers only grow along one history, so a higher one of an earlier job shows a fork. It needs no new format. A third job misses the fork once the later history has reached that number. |
| Ask the other machines through their monitors. | Chosen too. One process of each other machine lists and reads for the team, on a thread of its own. Only a spare's sponsor knew its address, so spares now enlist with the first member. |
| Wait for every spare before the first restore. | Spares may come hours later, or never. The wait ends after a quarter of a peer timeout, which covers those that were started with the job. |
| Tell the lenders of each epoch's first durable version. | Chosen, after that wait had let a late spare's version be passed over. The mark `ID.durable` needs no new format. Later writes of the epoch go to the same disks, so they need none. A restore that finds a mark and no parts knows that it must wait. |
| Leave the job's claim with the lenders instead. | A claim does not say that anything became durable, and in a shared folder it looks like a member's. |
| Refuse whenever a job lacks machines. | A job with a shared folder, and spares that never come, could then never restore. It refuses only if the absent are too many to spare, one disk is seen to be stale, and at most `copies` machines know the last epoch. |
| Refuse a folder with a `team-N` that the job could form only after a team's death. | Every job that had lost a team would need an operator before it could be run again. |

`Clearing` runs only on a full disk, since what it removes may be committed on a disk that the job lacks.

The first form of the scenario `chained_jobs` let faults strike before every team had restored, and had two alarms in ten runs: an older version, and a `data_lost` whose record was not kept.
That form is now `chained_jobs_with_early_faults`. The causes are in [late_spare_gives_older_version](bugs/late_spare_gives_older_version.md) and [lost_lender_calls_version_lost](bugs/lost_lender_calls_version_lost.md).
Only the job may decide that a member's disk is gone. The wait for that ends with the team's epoch. At first it did not, so a team of one that woke after its job had finished waited for ever. The scenario `written_off_team_restores_nothing` shows that.

## What no job can know

A restore can go only by the bytes on the disks that it reaches, and by its own options. Each open case has a twin with the same bytes and options, in which the documents demand today's answer.

| case | its twin |
|---|---|
| No machine of the last job is there, and the disks are empty. | The very first job, which must find nothing saved. |
| The same, but a disk has an older version. | No later job has run, and `copies` disks were lost. That version must be restored. |
| Only a late spare was in the last job. | A first job whose spares come hours later. Any finite wait is too short for some spare, so the 2 s only cover those that start with the job. |
| The version is under a path that only a spare or another team will name. | The same first job. A spare waits in `join`, and has named no folder yet. |

Telling them apart takes a record outside the job, or a word from the user. [rolls.md](rolls.md) has since added that word, and replaced the rules above on unreadable disks and absent machines.

A later job with all disks notices [a history that began afresh](bugs/longer_history_hides_earlier_one.md), and [a branch from an older version](bugs/longer_branch_hides_earlier_one.md), whatever its number.

## Berths

A later job must find every team's folder, so folders cannot go by numbers that only grow. Giving each new team the lowest free folder would do that, but a machine that merely came late
would then begin a second history in the folder of a team whose disks are away. So only a team with a slot that the job has lost takes a folder over. It prefers the one that its slot implies, which is on its own disk.
