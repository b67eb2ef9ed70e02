# Spares, growing, leaving and teams

## The problem

A farm of shots, written as a new user would, gave an exact image through every fault. But it could not use a machine that came later, one loss rolled every worker back, and a machine that was taken back counted as a crash.

## Who a spare is

| option | verdict |
|---|---|
| A candidate without a slot, which takes the slot of the lost rank | Last words, contacts and records are all found by slot, and a spare that died just after its admission would have left words under another name. |
| Spares are members that do nothing | They would count in the quorum, so a partition could give the job to a side that has no data, and each silent spare would hold up every recovery. |
| **The launcher's size is the largest, a process keeps its slot, and a roster maps slots to ranks** | Chosen. Paxos, the overlay and the minority rule are unchanged, and every launcher can already number the spares. |

An added rank takes a place that its team has never used, and so comes last. A checkpoint then needs only to allow ranks without a part at the end.

## Leaving

A wish to resize could have been agreed as `finish` is. A barrier whose failure is ignored does the same with no new state: whoever has passed it knows that all have entered it.

The first plan counted all leaving ranks as one machine against `copies`. That lost data on a machine where only some ranks leave, and used up the protection just when machines are being taken.
A save now puts its copies only on ranks that stay.

A launcher signals its ranks one after the other, so a machine sometimes left in two recoveries. That was first taken to be merely slower. The recorded check then showed the second rank waiting for the first one's
replacement, with the only other copy of a part, until the machine was taken away. A notice from `sennit run` now counts for all its ranks. Under other launchers the race remains, for the time of one all-reduce.

## Teams

| option | verdict |
|---|---|
| Each team is a job of its own | A team of two machines could not outlive the first, teams on both sides of a partition would go on, and a spare would belong to one team. |
| The job recovers by itself at once, and teams derive their epochs from its views | Whether to wait or to shrink is the team's choice, which would need a second agreement. |
| **One agreement, whose changes name a team** | Chosen. The monitors of all teams vote, on their own threads, so no other application is paused. |

The `Job` stands for the team, so a surviving program runs in a team unchanged, and `Checkpoint` and the bindings needed no second kind of handle.
The cost is that one silent member holds up the recoveries of all struck teams until it is written off.

At first a member that accused another struck that one's team, if it believed that it had a quorum. A machine that is cut off watches only a few others, so it did believe that, and a cut of 9 s stopped every team when it healed.
The simulator had allowed any team to halt after any cut, and the recorded check found it. A member now strikes only its own team for silence, and the simulator checks single cuts and pauses.

