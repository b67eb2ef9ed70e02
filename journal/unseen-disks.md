# Disks that a job cannot see

A restore surveys only its members' readable disks. Spares, other teams and unreadable disks may have a later version. The options were weighed, and only the chosen ones built.

| option | verdict |
|---|---|
| Demand every disk of a version. | It breaks the promise that `copies` disks may be lost. |
| Refuse beside any unreadable disk. | So does that. Instead at most `copies` machines, and fewer than half, may be unreadable. That narrows the fault, and does not close it. |
| Notice afterwards that a version was overlooked. | Chosen. Numbers only grow along one history, so a higher one on a disk that the later job never claimed shows a fork. It needs no new format. A third job misses the fork once the later history has reached that number. |
| Ask the other machines through their monitors. | This is the real fix, and is not built. Only a spare's sponsor knows its address, and spares may come after the first restore. |
| Refuse a folder with a `team-N` that the job could form only after a team's death. | It would end the wrong answer in `new_teams_work_is_never_restored`, and is not built. |

`Clearing` runs only on a full disk, since what it removes may be committed on a disk that the job lacks.
