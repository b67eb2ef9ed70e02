# Three things between the night on 500 machines and that of 65,536 ranks

[That night](thousand-machines.md#what-is-still-wrong) joined in 28.6 s, reported a silent machine a second late, and ended slowly. Nothing here has run on real machines yet.
The lab's figures are counts, from a build without link-time optimisation on three busy cores of a Zen 5.

## Spares ask through their machine

Every spare inquired at the root, five times in its first 3 s and then every 2 s, in a session of its own. The root then sent each a referral.

**By reading, that referral cost more.** It came as soon as the last founder had arrived, and named up to 64 founders, rank 0 among them, which had yet to get the table.
A spare tries one more of them every 100 ms until one answers, and then fetches the view across the network. So the spares called on the founders just while those passed the table on.

| option | verdict |
|---|---|
| A spare asks the root only if no rank of its machine is joining. | It does nothing for a machine with only spares. Nor would a spare know whether the root has answered, which decides its exit status. |
| The spares elect a spokesman. | One that has been referred stops asking, so on a late machine nearly every spare would have its turn. |
| The spokesman announces the job at the contact point. | That binds the contact point to a job that nobody there will say has ended. |
| **The contact point asks the root, as one spare would.** | Chosen. Every machine has one, and another process opens it when its holder dies. |

Only the last was built, as `RootProxy`. It passes on whether the root answers, and keeps a referral for 2 s. While founders inquire there, it holds a referral to the first view back, since their announcement will lead to a member of the same machine.
If they die, it stops holding back after 4 s. A spare that gets no answer from it for 2 s asks the root itself.

These are the packets that other hosts sent to the root's port in a whole short night on five hosts, and their source ports. The latter are more than the sessions, since that port also takes heartbeats.

| job | runs | packets before | after | source ports before | after |
|---|---|---|---|---|---|
| 2 ranks on each, no spares | 2 | 28, 35 | 28, 30 | 5, 6 | 5, 5 |
| 2 ranks and 7 spares on each | 3 | 473 to 580 | 86 to 96 | 34 to 44 | 9 to 13 |
| four hosts with only spares, 9 each | 3 | 554 to 569 | 55 to 65 | 36 to 42 | 4 to 10 |
| the same, 3 s late | 2 | 216, 235 | 16, 19 | 37, 37 | 4, 5 |
| 2 and 7, and four hosts' ranks are killed in the join and start again | 1 and 3 | 636 | 208 to 244 | 48 | 20 to 22 |

Three more runs of the old code are left out, which lasted until my script's limit of 40 s. In one the late hosts missed the whole job, and in two a restarted rank presumably did. The new code can meet that too.
The simulator's join is a model without contact points, so it cannot count this. In a test on one thread, 200 spares that wait for 20 s cost the root at most 15 requests, and a late machine's cost it one.

**What else makes a surviving join dearer,** by reading, and none of it changed:

- `--begin` listens for 2 s, which is most of the difference in the lab.
- Every change in the set of ready spares is flooded to all members, at most every 50 ms. That may be the next cost where spares arrive over seconds.
- Every founder inquires at its own contact point, writes a record to disk and opens its monitor's sessions.
- Machines with only spares find their sponsors among 32 announced members, so each of those may get a 32nd of them.
- The founders of a machine that comes back to a running job, and restarted spares, still ask the root each for itself.

## The review

A model that had not written this tried it with real processes on four lab hosts and busy cores, once for each case. Each was a surviving night in which one rank is killed half way, so that a spare is needed.

| in the join | result |
|---|---|
| Nothing happens, or 20% of the packets are lost. | Every case had `wrong` 0 and that one recovery. |
| The root comes 12 s late. Two hosts have only spares, and come with the root, 10 s before it or 7 s after it. | The same. |
| A host's founders are stopped for 4.5 s. They, or all its ranks, are killed and start again. | The same. |
| The spare that has the contact point is killed. Rank 0 is killed and starts again. | The same. |
| The root's host, or a host of spares, is cut off for 4.5 s. | The same. |

**The simulator's large jobs have no spares,** and so no roster, and it does not count processor time. Reading the paths of an elastic job of 65,536 ranks found three costs that it could not show. The times are of one run of the functions alone, on a Xeon.

| cost | before | now |
|---|---|---|
| Every report went through all seats, to name a failed rank. News of spares can make 50,000 reports a second on a machine of 256 ranks. | 80 µs a report | under 1 µs |
| So did every turn of a monitor during a recovery. Once spares were members, finding a suspect's machine went through all members too. | 160 µs a turn, and 35 µs a machine | once an epoch, and 1 µs |
| The first roster was not in the machine's shared tables. So a spare could not find it by its name, and had the whole view written out by a monitor. | 2.1 MB and 9 ms, for up to every spare | nothing |

**The simulator's join repeats no request,** which hid a fourth, found by reading. A relay leaves as soon as it has the table, which is a second or more before its neighbours at 256 ranks on a machine. Each of them then turned to the root in a session of its own.
From 2 s after the start the root answers every such request with the whole table, of over 1 MB, and takes no requests while it owes 16 MB. Both now leave the tree 0.25 ms for each rank, and 2 s at least, so nothing changes up to 8,000 ranks.
That is 16 s at the target, about five times my estimate of what the tree needs, and it is also what a death within the tree now costs there. Electing a new relay would have bounded the sessions but not the tables.

A recovery that replaces 3,328 ranks still costs each rank about 40 ms for the two views and its lists of ranks, which is 1.3 s at 32 ranks on a core.
Every spare also still enlists at the first member's monitor, in a session of its own, so that a leaver can find its heirs. Nothing waits for that.

## The second of patience

**This part is not in the library, but in [patience.patch](patches/patience.patch).** Every large night on real machines that gave nobody up had that second, so none shows that it can be spared. The tables below show more load at some waits for a core.
And a recovery at 256 ranks on a machine misses the aim by more than the second. In this section, *now* means with the patch.

[A refutation doubles the time until the next question](tables.md#the-time-until-a-write-off) for 68 s, since on overloaded machines each flooded question caused more. It protects no outage: those rest on the time for which a question must stand.
`sennit sim recovery --silent --false-alarm-ms 2000` confirms the cost. There are three seeds in each cell, with 8 ranks on a machine.

| from the silence to the report, s | 512 ranks, one machine | 1,024 ranks, six machines |
|---|---|---|
| no false alarm | 5.90 to 6.04 | |
| after one, as it was | 6.94 to 7.27 | 6.94 to 7.13 |
| **after one, now** | 5.91 to 6.20 | 5.86 to 6.08 |
| the same, where processes wait up to 100 ms for a core | 6.17 to 6.46 | |

A watcher now sends its report at the usual time, presses the machine if that is not acknowledged, and asks the question early only if nothing there has answered.

**My wrong guess** was that overload never silences a whole machine for 0.8 s. With that rule alone, 256 ranks that wait up to 500 ms for a core heard of 80 changes of the suspicions in a minute, in place of 10.
So the watcher must also have been on time itself, and have heard another machine, for the last 1.06 s. The table has one run for each cell, of 30 s before and after a false alarm.

| the longest wait for a core, ms | 100 | 200 | 300 | 500 | 1,000 | 1,500 |
|---|---|---|---|---|---|---|
| changes of the suspicions, before | 11 | 17 | 17 | 23 | 151 | 155 |
| now | 11 | 17 | 15 | 28 | 141 | 149 |
| packets a second at the busiest machine, before | 146 | 169 | 117 | 52 | 125 | 111 |
| now | 148 | 170 | 128 | **108** | 133 | 118 |
| the recovery, s, before | 1.5 | 2.9 | 4.5 | 7.4 | 17.0 | 30.6 |
| now | 1.5 | 3.0 | 4.7 | 7.9 | **20.8** | 29.4 |

If all the watchers of a machine are late by over 66 ms, the report takes 7 s as before. Whether that is so with 32 ranks on a core remains to be seen.

The judges are unchanged, and 600 seeds each of `sennit sim survival` and `elastic` passed. Two outages of 4.99 s, 0.3 to 1.3 s apart, ended no epoch of 40 ranks in 50 seeds without loss and 50 with 30%.
**With 45% loss they did, in 7 seeds before and 8 after.** Those jobs are also only that old at the first outage, and the cause was not traced. With 1 to 6.4 s between the outages, none of 133 seeds failed now.

## The report's busiest port

Rank 0 went through the plan of every rank and step. Now the ranks of each machine share its steps, and one reduction after the timed part takes the greatest for each step. The figure is the same.
At 256 x 256 and 60 steps a rank goes through 256 plans at most, in place of 3.9 million. That was not timed.

## A start that fails

Spares [outwaited it by two minutes](thousand-machines.md#a-review-of-the-spares), and kept their launchers. That also prevented what they wait for, since a machine's ranks can be launched again only when its launcher has ended.
A launcher one of whose first ranks has failed without a job now ends its spares after the grace, unless they have found a running job.

On a machine with only spares the wait is wanted, and `spare_leaves_job_that_never_began` demands it. But they then took the root's silence for the job's end, and exited with 0.
The server now tells them when it abandons a start, and they fail at the timeout unless another server has admitted them since. One whose server is killed outright is told nothing, and still exits with 0.

## What is still wrong

- **A gather's root still exits late.** By reading, it repeats its FIN up to 16 times to each peer that was lately active, and waits for those whose answer is lost and whose launcher has gone. It needs thousands of peers, and was not reproduced.
- **After a surviving job has finished, a machine can exit 9 s late.** With 5 x 2 ranks and one step, that happened in 2 of 46 runs before these changes and 4 of 47 after. Where the log was kept, a monitor had suspected a finished rank for `peer_closed`. All statuses were 0.
