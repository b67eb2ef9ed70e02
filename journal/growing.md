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

Two machines that got notice a second apart still hung: the second waited for the first one's replacement until it was killed.

| option | verdict |
|---|---|
| Any notice makes the job shrink | It breaks a program that has said that it cannot. |
| The rank leaves at once | A restart that is 0.1 s away would have let it save and leave in order. |
| The rank leaves after a while | It may hold the last copy of a part, and a replacement may still come before its machine goes. |
| The rank leaves after a while, if ranks that stay hold all its parts | Built, in a4078c39, and it lost data in the trial `notices` (seed 692752296). The leavers' places were vacant too, so the awaited machine no longer completed the recovery, and those with last copies were killed. Letting all leavers go or none would do the same after a later notice. |
| **After a while a job that may shrink does. Any other ends if all have notice and its state is on disk** | Chosen. In the remaining cases the ranks wait until they are killed, on purpose: until then a replacement saves the job. |

## Teams

| option | verdict |
|---|---|
| Each team is a job of its own | A team of two machines could not outlive the first, teams on both sides of a partition would go on, and a spare would belong to one team. |
| The job recovers by itself at once, and teams derive their epochs from its views | Whether to wait or to shrink is the team's choice, which would need a second agreement. |
| **One agreement, whose changes name a team** | Chosen. The monitors of all teams vote, on their own threads, so no other application is paused. |

The `Job` stands for the team, so a surviving program runs in a team unchanged, and `Checkpoint` and the bindings needed no second kind of handle.
The cost is that one silent member holds up the recoveries of all struck teams until it is written off.
To decide without it would let a member fall several views behind, and last words, the minority rule and the order of events all rest on its being at most one behind. That has not been tried.

At first a member that accused another struck that one's team, if it believed that it had a quorum. A machine that is cut off watches only a few others, so it did believe that, and a cut of 9 s stopped every team when it healed.
The simulator had allowed any team to halt after any cut, and the recorded check found it. A member now strikes only its own team for silence, and the simulator checks single cuts and pauses.

## What the first users found

- A leaving rank has no links in the view that removes it, so nobody told it, and it learned only by its own repeat 4 s later. If the job had finished by then, it took itself for stranded.
- When all ranks left, the last save was still on its way to the disk, and the revocation dropped it. Such a save now flushes. So does one before only some leave, since the rest may get notice while they wait for replacements. To shrink then would break a program that cannot.
- A machine that held all the founders, and came back with `--root`, began a second job. A founder that finds its predecessor's record on its machine now waits for the running job's call first, as a restart does.
- Founders on machines without records still began a second job. Waiting at every start would fail across a partition or at a new address, so the caller now says `--begin`, as with etcd's initial cluster state.

## The farm

The keeper could have taken accumulates with a tally for each shot. But it would then have had to stop all adders for each save, so the images are messages.
A counter of tickets at the keeper would have made every team wait while the keeper is silent, so the shots are dealt out by the list of teams.

    sudo bench/run farm --faults 200 --seed 2

That is 15 hosts of one rank on `clean`, in teams of three, with shots of 0.1 s, on four cores of a busy machine. A shot is a sleep, so the figures leave out any contest for cores.

| | 200 faults | 25 faults, an earlier run |
|---|---|---|
| ranks killed; killed with their launcher; cut off for 11 s; taken back; added | 75, 24, 29, 35, 37 | 10, 1, 6, 3, 5 |
| shots, and how many were imaged | 27,887 and 28,026 | 5,460 and 6,066 |
| the image | exact | exact |
| useful time of running teams, when calm and among the faults | 97.4% and 97.5% | 98.9% and 98.6% |

The first column's calm stretch ran beside a build. Against the second's, its teams lost 1.4%. Time that a team spends in its own recoveries is not counted. That includes a team which has begun to grow just as another machine falls silent,
and then waits 10 s, as happened once. In the earlier run, teams that had done their own shots all helped from the same end, and so imaged the same ones.

## A spare in the night

    sudo bench/run survive --spare --hosts 5 --per-host 2 --profile clean --gap 1.2

| seconds until the night goes on | faults | median | worst |
|---|---|---|---|
| a machine's ranks are killed, with a spare machine | 15 | 0.12 | 0.14 |
| the same on `lossy` | 20 | 0.12 | 0.21 |
| the same on `clean`, with restarts and no spare | 10 | 0.16 | 0.19 |
| its launcher is killed too, and started again at once, with a spare machine | 30 | 0.27 | 0.39 |

The night starts in about 0.04 s, so a spare gains it little. In the last row nothing proves the exits until the new launcher is there, which takes 0.15 s. A machine that stays silent is written off after 9 s or more, with a spare or without.
Of the 0.12 s, 0.10 were two gaps between floods of news, during which no vote is sent either. That gap gathers the accusations of a lost rack, so it now shrinks with the job below 200 slots.

| with the shorter gap, eight faults in each run | median | worst |
|---|---|---|
| a machine's ranks are killed, in one run | 0.03 | 0.04 |
| its launcher is killed too (`--kinds killed_machine`) | 0.19, 0.18, 0.19 | 0.24, 0.19, 0.24 |
| the same with the old gap, in turns with those runs | 0.25, 0.29, 0.27 | 0.30, 0.33, 0.30 |

These ran on four cores of a busy machine. An earlier run of the second row gave 0.20, and 0.29 at worst.
