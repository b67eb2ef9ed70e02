# Surviving a failure

In eight hours on 1,000 machines one will fail. The library reported that within 10 s and the night then exited. The aim was to let a
job go on: every survivor is told, all agree on who is gone, and they go on with replacements or without. ULFM was the model.

## Ending an epoch

| option | verdict |
|---|---|
| An epoch in every tag, as ULFM's context ids | Takes bits from the application, and does nothing for writes and atomics in flight, or for a send that nobody will match. |
| Epochs in the messaging layer | Every mechanism would have to know how to drop part of its state. |
| New endpoints on new ports | Clean, but 8,000 new addresses must be agreed on, and an old port can be given out again. |
| **New endpoints on the same ports, under a key derived from the epoch** | Chosen. Aborting the old one ends every kind of operation by a path that exists already, a written-off rank is shut out like a stranger, and a change of view is a few bytes. |

The core gained two small things, `Endpoint::abort` and `EndpointOptions::epoch`. The price is that sessions open afresh after a recovery.
At first the ports were closed and bound again; [epochs.md](epochs.md) says why they no longer are.

ULFM leaves revoking to the application, and needs five or six calls to get back to full size. Here a failure always revokes, and `recover` is
the one call. `finish` is the second, and cannot be done without: whether the job is over must be agreed like anything else.

## Agreeing

Each change of view is one round of Paxos. There is one message, the sender's whole state, so a lost session needs no reasoning about what was lost.
Losing members and admitting replacements are separate changes. A survivor thus hears at once that it is written off, and the quorum shrinks with
the job while it waits.

### From a star to a tree

At first the round was a star about the lowest live member, on the guess that recoveries are rare and a tree is hard to repair in mid-round. On
64 real machines a night of 8,000 hung when 250 replacements came at once. Spacing the repeats as RTCP does was not the cure: on 1,000 machines the job had not recovered
from the loss of one after two minutes, and on 250 it took 15 s. `sennit sim recovery` shows why, at 100 µs a packet and with one machine gone silent:

| ranks, 8 a machine | star: seconds from the detection | packets at the busiest machine | tree | packets |
|---|---|---|---|---|
| 500 | 3.8 | 30,700 | | |
| 1,000 | 7.6 | 102,900 | 0.82 | 810 |
| 8,000 | the simulation was stopped after 25 minutes | | 0.68 to 1.10 | 1,020 to 1,150 |

| option | verdict |
|---|---|
| Suspicions go to the leader, and are not flooded | Tried. Losing 250 of 8,000 took 0.94 million reports in place of 6.4, but the leader still handled 91,000. |
| A small committee of acceptors | Not built. It dies with three machines, and "all are ready" must be gathered from everybody anyway. |
| A tree that adds up counts | Not built. A subtree that changes parents is counted twice, so every repair needs a new ballot. |
| A heap, whose orphans go to the nearest live ancestor | Not built. Losing the first 30 of 1,000 machines at a fan-out of 16 gives the leader some 240 children. |
| **A k-nomial tree that merges sets of voters** | Chosen. A set is the same by whatever route it comes, so safety knows nothing of the tree, and a subtree's set is one run of slots. A lost parent's successor takes its place, so the fan-out is bounded whoever fails. |

The tree keeps its shape from one running view to the next, so the agreement uses sessions and tunnels that the watches have kept open.

### Noticing

A tree alone would find a lost rack one timeout at a time, and news of its own root has nowhere to go. So machines also stand in a ring. At first every rank had
eight watches and gossiped along sixteen edges. Now only heads speak between machines, and the busiest of 125 machines handles 78 idle packets a second where it handled 328.

A watcher that accused a whole machine for its head's silence would let one paused process endanger its neighbours. One that waited for each rank would take
8.5 s for each. So it watches two, and the second accuses all. With 30% of 250 machines lost at random, some had no watcher left, and the recovery took 9.2 s from the first detection.

Until 0.3 a silent member was written off after a grace, in which it could refute. [A quorum's own finding](bugs/sick_leader_expels_healthy_machines.md) has replaced it. The grace was 1.7 s while a minority's right to go on depended on it. Over the same 4,000 survival seeds:

| grace | ranks written off |
|---|---|
| 1.7 s | 881 |
| 1.06 s | 902 |
| **0.53 s** | 989 |
| 0.53 s, but 2.1 s after any refutation | 967 |

Of 24 seeds that were looked at, most of those that lose more have a fault that lasts 9 to 10.2 s, which now costs a replacement. The fourth line's extra rule was not worth its gain.

### Replacements

A replacement used to report to the leader and to 16 neighbours, and was sent the address table by the first machine and the view by up to eight members. Now it has one parent, and
the view crosses the network once for its machine. A replacement on its predecessor's port found two holes (survival seeds 135 and 675). A session that is left over
from the predecessor ends as `peer_restarted`, which was held against the new member; that now counts only once a report has passed. And the new owner of a port answered a watch
that was meant for the old, for ever; a report now names its receiver, and any other process says who it is.

### Where a real recovery's time goes

Eight namespaces had one core and 32 ranks each, and one's ranks were killed. The job went on 1.5 to 1.7 s after the detection; with 8 ranks each, 0.35 s. The first guess was a timer, since the agreement on the
lost took 1.3 s of that. But `perf` shows the victim's core about 90% busy throughout: 0.8 s for the 32 replacements' start, and 0.25 s for the launcher's witness, which answers late meanwhile. Entering the epoch and
its barrier take 0.1 to 0.2 s. The survivors' monitors had used 0.35 s of each core, as every exit was flooded to every rank; now only heads hear who is suspected elsewhere.

The night then repeats one or two steps. At 32 ranks a core that costs more than the recovery.

### The end of a job

`finish` used to press the news on its neighbours for one second. A rank that was cut off for three, just after its vote, then found everybody gone. It now waits until each neighbour has heard or
has been given up. The price is a wait of one timeout when a neighbour dies unseen at that moment.

`recover` ended in a barrier without a timeout, so a rank whose own call had timed out held up all others. Withdrawing its readiness was rejected: ranks that poll `recover` between
other work might never all be ready at once. The barrier is now a request, whose wait the next call takes up.

## The quorum, and the wrong guesses

A plain majority would leave a job of two stuck after one kill. The first guess was to leave ranks that have *certainly* exited out of the
count. That is wrong: a rank that is written off during a pause wakes after the job has ended, finds all the others gone, and goes on alone. The
rule that holds is in [crashes.md](crashes.md#minorities).

Of the first 85,000 seeds seven failed. Under a one-way cut, one side's reset starts the other's deadline afresh (seed 9909), which kept a rank from learning of
the cut within 10 s. So a reset now revokes too. And a replacement that died as it was admitted could leave its port to its own successor, which then answered the watches
meant for it, for ever. A process now declares that whoever had its port before has exited.

The third guess was that a machine's kernel would report its killed processes promptly. It answers each other machine once a second, and of 33 such faults several took
the whole timeout. A replacement now tries its predecessor's port itself, over loopback, where there is no limit.

## Finding the job

The bootstrap server dies with machine 0. Every machine therefore keeps a contact point on the same port. A restarted machine knows only a dead address, and
has nobody to ask, so the job also calls on the machines of its vacant slots.

## Results

[docs/recovery.md](../docs/internals/membership.md#how-large-a-recovery-has-been-shown-to-work) has the figures for 8,000 ranks.

### Growth

Simulated, with the leader's machine killed. With one rank a machine, the tree between machines is that of a job eight times the size.

| machines | levels | the leader's children on other machines | seconds | packets at the busiest machine |
|---|---|---|---|---|
| 125, of one rank | 3 | 15 | 0.12 | 519 |
| 1,000, of one rank | 4 | 22 | 0.13 | 824 |
| 4,000, of one rank | 4 | 28 | 0.15 | 901 |
| 1,000, of 8 ranks | 4 | 22 | 0.34 | 1,770 |
| 12,500, of 8 ranks: **on paper** | 5 | 31 | about 0.6 | about 3,600 |

The last line scales the line above it by the children, and adds the larger view. That is the one thing that grows with the job: 15 bytes a rank, or 1,250 packets at 100,000, once for each replaced
machine. Each rank also keeps two views in memory, 8 MB at that size, and passes over them a few times in a recovery.

### Real processes

`bench/run survive --faults 70 --gap 0.25 --step-bytes 100KB` ran twice, each time with 67 recoveries and `wrong` 0. During much of the first, the machine had a load of over 1,000.

| fault | median, s | worst | in the first run: median | worst |
|---|---|---|---|---|
| a rank killed | 0.31 | 0.49 | 1.11 | 8.60 |
| a second killed during the recovery | 0.36 | 0.48 | 1.50 | 4.71 |
| a machine's processes killed, with their launcher | 0.73 | 0.93 | 1.45 | 9.71 |
| a machine silent | 8.69 | 9.10 | 9.14 | 15.83 |
| that, and a rank killed meanwhile | 8.92 | 9.55 | 12.95 | 15.74 |
| a pause of 10 to 12 s | 0.46 | 0.59 | 0.39 | 0.58 |
| a partition of 10 to 12 s | 0.76 | 2.04 | 0.89 | 4.40 |

Starting 1,000 ranks on 6 cores failed three times in a row: the bootstrap server never got through its queue. Every starting rank was inquiring there ten times a second, in case it
was a replacement. Ranks beside the server no longer do, and the job has started since. It is still close to what 6 cores can bear.

### With the star, at 24 ranks

`bench/run survive --faults 200 --gap 0.25 --step-bytes 100KB --seed 559670981` ran the night on 8 hosts of 3 ranks at 1% loss, on a machine that was
busy with other work. It finished after 193 recoveries with `wrong` 0. The times include starting the replacements. For pauses and partitions they
count from the end of the fault. An earlier run, before the last three changes above, also finished with `wrong` 0.

| fault | count | median | worst | worst in the earlier run |
|---|---|---|---|---|
| a rank killed | 77 | 0.24 s | 0.93 s | 0.70 s |
| a second killed during the recovery | 31 | 0.22 s | 0.53 s | 0.80 s |
| a machine's processes killed | 31 | 0.37 s | 2.50 s | 8.66 s |
| a machine silent, and replaced on another | 20 | 10.05 s | 10.46 s | 8.67 s |
| that, and a rank killed meanwhile | 7 | 10.04 s | 10.44 s | 8.63 s |
| a pause of 10 to 12 s | 10 | 0.36 s | 0.49 s | 2.68 s |
| a partition of 10 to 12 s | 14 | 0.69 s | 1.14 s | 1.10 s |
| a pause of under 5 s | 10 | no recovery | | |

Simulated, `sennit sim survival --runs 100000` had 61,527 recoveries among 2.4 million collectives, and no disagreement. One run, 18539, waited for
ever, through a fault of the model: its replacement gave up at its first inquiry, where a real one tries for two minutes. With that mended, the same 100,000 seeds were clean. In a tenth of the runs a
majority was lost to silence or pauses, and the job ended with `written_off`.

Without a fault, on an idle machine, 12 runs each with and without `--survive` in turn:

| hosts x ranks, network, steps | plain, mean and range | `--survive` | |
|---|---|---|---|
| 3 x 8, clean, 1,000 | 2.22 s (2.03 to 2.49) | 2.19 s (2.06 to 2.34) | -1.5% |
| 4 x 2, lossy, 800 | 2.63 s (2.39 to 3.08) | 2.65 s (2.40 to 2.92) | +0.6% |

Both differences are within the noise, which is 2 to 3% for such a mean.

## Left undone

- A job that loses its majority to silence stops, and is not started again from a checkpoint on disk.
- A lasting cut between two neighbours in the tree, which no detour mends, slows the agreement to the pace of its repeats, and revokes each epoch after one timeout.
- A witness tells up to 64 peers of each dead endpoint, twice. With 32 ranks a machine that alone is thousands of packets on the victim.
