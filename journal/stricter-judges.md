# Excuses that the judges lost

A reading of `tests/chaos/check` listed seven ways in which a broken promise could pass. Five are closed, each with an error in `plant.py`.

| excuse | the rule now |
|---|---|
| Any host's long cut excused any rank's write-off. | The rank was paused, or was apart from at least half of the other hosts that went on. |
| One missing entry let any fault end a team's epoch. | Not a fault of another team's process, nor one that was over 10 s before the previous epoch began. |
| A spare that vanished after it had started passed. | It had notice, or was still there when the job was told to stop. |
| The images of killed ranks were skipped. | They are judged, and may be ahead of one shot's tally. |
| Delays between teams were not judged. | A step takes under 5 s unless a fault befalls its own team. |

Twelve records of seven trials, with 200 faults, broke no promise under the new rules. They were made on overloaded cores, whose stalls excuse some cases.

Two excuses stay.

- A cut of only large packets is not judged for promise 40. No rank is silent then, and the 10 s begin when a large operation is posted, which a job's log does not record. The judge of meshes holds such operations to promise 7.
- A message that Python handed back may outlive its sender. Its send has succeeded, so dropping it would break the first promise.
