# Disks that a job cannot see

A restore used to survey only its members' readable disks. Spares, other teams and unreadable disks may have a later version. The options were weighed, and only the chosen ones built.

| option | verdict |
|---|---|
| Demand every disk of a version. | It breaks the promise that `copies` disks may be lost. |
| Refuse beside any unreadable disk. | So does that. Instead at most `copies` machines, and fewer than half, may be unreadable. That narrows the fault, and does not close it. |
| Notice afterwards that a version was overlooked. | Chosen. Numbers only grow along one history, so a higher one of an earlier job shows a fork. It needs no new format. A third job misses the fork once the later history has reached that number. |
| Ask the other machines through their monitors. | Chosen too. One process of each other machine lists and reads for the team, on a thread of its own. Only a spare's sponsor knew its address, so spares now enlist with the first member. |
| Wait for every spare before the first restore. | Spares may come hours later, or never. The wait ends after a quarter of a peer timeout, which covers those that were started with the job. |
| Refuse a folder with a `team-N` that the job could form only after a team's death. | Every job that had lost a team would need an operator before it could be run again. |

`Clearing` runs only on a full disk, since what it removes may be committed on a disk that the job lacks.

A job that has none of the disks sees exactly what a first job sees, so no rule can give it `data_lost`.
The same holds for a machine whose processes all fail before the restore. The first form of the scenario `chained_jobs` let faults strike then, and had two alarms in ten runs. In one, a team that had shrunk to one machine
lost that machine's disk so, and got an older version. The other was a `data_lost`, whose record was not kept. The scenario's faults now wait until each team has restored. Four chains of 75 jobs, two of them with teams, then had no alarm.
The first form lives on as the expected failure `chained_jobs_with_early_faults`. Its second case holds one team's restore back, which gives the older version.
Only the job may decide that a member's disk is gone. The wait for that ends with the team's epoch. At first it did not, so a team of one that woke after its job had finished waited for ever. The scenario `written_off_team_restores_nothing` shows that.

## Berths

A later job must find every team's folder, so folders cannot go by numbers that only grow. Giving each new team the lowest free folder would do that, but a machine that merely came late
would then begin a second history in the folder of a team whose disks are away. So only a team with a slot that the job has lost takes a folder over. It prefers the one that its slot implies, which is on its own disk.
