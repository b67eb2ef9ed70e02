# What a step costs on a crowded core

**The problem.** [With 32 ranks on a core](where-the-time-goes.md), the library took 25 ms for a rank and step, ranks that only waited took a third of it, and the all-reduce's result reached the last rank late.
**Three changes took a fifth off steps that last seconds, and about 6% off quick ones. The first two are applied, and [the third was dropped](#what-became-of-the-patch).** No real cluster has run them.

## Method

All runs had default settings, LTO and 64 ranks on each host of `clean`, on a virtual machine of 32 Zen 3 cores with Linux 6.18 and a shared host. Every fourth host used `direct`, unless a row says UDP.

- **Quick** steps have 16 hosts with two cores each, and take 0.25 s. Variants took turns step by step within one run, with errors of 1 to 3%.
- **Slow** steps have 8 hosts on two cores in all, and take 1.5 to 2 s, as on the real machines. Variants ran at the same time on cores of their own, with errors of about 5%. Single figures are single runs.

[The switches and the counting](patches/dense-switches.patch) apply to f538c607.

## The counts

| for a rank and an ordinary step | quick | slow |
|---|---|---|
| processor time, ms | 8.0 | 6.9 |
| of that, the library's threads and the emulated adapter | 1.0 | 2.7 |
| of that, the caller once it needs only the all-reduce | 1.7 | 1.0 |
| the caller's passes, and those that found something | 253, 22 | 43, 16 |
| yields, and the caller's sleeps | 73, 10 | 13, 9 |
| the progress thread's wake-ups | 5 | 28 |
| context switches | 97 | 71 |
| the caller's sends, reads of sockets, and `epoll_wait` | 39, 295, 127 | 36, 79, 52 |

**A step is 32 ranks' work, one after another.** That work follows the number of datagrams, and not their bytes. At 4 x 32 a rank sent 82 bursts: 11 of bulk, 34 small ones, 11 with delivery ACKs alone, 8 grants, requests and prompt ACKs, and **18 delayed ACKs**.
Each costs about 50 µs at its two ends together, in a flat profile. We put that down to cold caches: even a function that only counts took 0.7 µs for each turn on the core. No hardware counters were available.

**Slow steps add costs that grow with time, and so lengthen themselves.** After a yield of 250 ms the progress thread stood in, and then woke for every packet, on the very core that its caller was waiting for.
Until then it looked every 64 ms. And each peer's liveness check and each idle session had a wake-up of its own, of about 80 µs.

**The all-reduce waits for cores.** In quick steps a hop between machines took 0.2 to 2 ms on average, and each of the three within a machine 9 to 27 ms. The last rank had the result after 0.17 to 0.2 s.
We made every rank pause for 3 ms after passing it on. The last then had it after 0.03 s, **and the step took as long as before**: 233 ms against 232. The cores are busy meanwhile with work that has to be done anyway.
A late result is a sign of a slow machine, and not a cause.

## The patch

1. For a caller that has yielded, the progress thread does what has piled up and defers again, unless another thread waits too. Its looks are as rare as the caller's turns, and the first stand-in now comes after 250 ms exactly.
2. A sleep deactivates all shared-memory sessions, so that only the flagged ones are read after it.
3. Peers' first liveness checks, and the reclaiming of sessions where answers lag, fall on common ticks.

| three runs each | before | after |
|---|---|---|
| quick, an ordinary step, ms | 249, 249, 254 | 233, 234, 255 |
| slow, 16 steps, s | 39.2, 40.8, 45.0 | 31.8, 33.4, 35.0 |
| slow, UDP, 16 steps, s | 25.8, 28.8, 30.2 | 21.2, 21.8, 22.3 |
| its processor time for a rank and step, ms | 5.8, 6.4, 6.5 | 4.8, 4.9, 5.0 |
| its context switches | 45, 48, 48 | 24, 26, 26 |
| slow, `--survive`, 12 steps, s, all without a recovery | 37.7, 38.2, 38.8 | 26.0, 27.0, 29.1 |
| a rank waits 2 s for the all-reduce: its sleeps in that step, two runs | 65, 67 | 22, 22 |
| its processor time while it waits, ms | 3.9, 4.0 | 2.3, 2.4 |
| 8 bytes through shared memory on idle cores, µs, five runs, no LTO | 0.38 (0.38-0.39) | 0.39 (0.37-0.40) |
| the same over UDP | 6.9 (6.1-7.5) | 6.9 (6.1-7.4) |

These runs came before one last change. With all of a hub's 12,000 checks on one tick, `Pacing.ARootCallsBackTheSendersThatItHadNoRoomFor` failed. Now only 48 peers share ticks, and the rest are spread as before.
One run after that had as few sleeps.

**The price** of the first part: a process whose caller has yielded for long answers every 250 ms throughout, and not only at first. That includes a surviving job's monitor, if it shares the domain.
After long yields, the progress thread may also take over from a caller that computes up to 250 ms late, and not 64.

## Each change by itself

These are times relative to the row's starting point, with the trial's forms of the changes. The trial let looks grow to 250 ms whatever the yields had lasted.

| | slow | quick |
|---|---|---|
| standing in by turns | 0.81, 0.91, 0.97 | |
| rarer looks, on top of that | 0.87, 0.95, 1.01 | |
| rarer looks alone, which also put the stand-in off by up to 250 ms more | 0.81 | 0.99, on top of others |
| deactivating sessions, on top of the first two | 0.93, 0.98 | 0.99, alone |
| common ticks alone | 0.92 | 1.00 |
| common ticks, on top of the first two | 0.97, 1.06 | |
| **Not in the patch** | | |
| after a yield, one `ppoll` picks the transports to run | 0.97, 0.99 | 0.98 |
| a core counts as shared for eight times a long yield | 0.97, 1.02 | 0.99, 1.02; waiting costs 12 to 22% less |
| asleep after two fruitless yields | 1.00 | 1.01 |
| asleep at once | | 1.14 to 1.25 |
| asleep at once, under `SCHED_BATCH` | | 0.99, 1.19 |
| asleep at once, with short or long scheduler slices, or naps of 2 or 8 ms | | 1.13 to 1.17 |
| delayed ACKs wait 20 ms, or 100 ms, longer | | 1.00, or 0.96 |
| the adapter's thread under `SCHED_BATCH` | 0.92, 0.93 | 0.97 |
| the caller does the adapter's sends | | 1.05 |
| large rings are not given back | 0.99 | 0.96, 0.98 |
| sessions stay active for 3 s more | 0.96 | |
| the heap on huge pages | | 2% less processor time |
| all ranks at the same addresses, without randomisation | 0.97 | 0.98 |

The adapter's policy was left, because it would delay the sends of a rank that computes on the same core, and tunes only an emulation.

**The wrong guesses** were that the all-reduce's tree held the step up, and that waiting ranks' passes took the cores from the others. Cutting those saved processor time, and no time.
A first run of eight steps for each variant also showed 10% for deactivating sessions in quick steps, which longer runs did not repeat.

## What stands in the way

- **Datagrams.** A step's messages need about 53 bursts of the 82. Delivery ACKs are stream data, and so draw ACKs of their own. Holding those for 100 ms saved 6 bursts and 4%, but a peer that does not expect it probes.
  Saving all 18 needs a delivery ACK that its receiver's timer covers, which changes loss recovery.
- **First contacts** were not made cheaper. These jobs have too few ranks to keep making 19 in a step.
- **Waiting still costs 2 ms in 2 s,** and a slow step still 5 ms for each rank.

## Retransmissions without loss

Slow surviving nights retransmitted 14,000 to 76,000 packets, and plain ones under 700. The statistics showed why: nearly all had been dropped as too old.
An introduction counted its age from its receiver's birth, so after a slow join it seemed almost 8.5 s old, and left that bound on its sender's clock. An echo tightens the bound, but a burst has its echo in its last packet.
So if the first burst waited a moment for its reader, the other 43 packets were refused. Now data without a hello counts as sent after we opened the session, at both ends and not only at the one that introduced itself.

| 8 x 64 on two busy Zen 5 cores, `--survive`, 12 steps, one run each, no LTO | dropped as too old | retransmitted | cuts of the window | s |
|---|---|---|---|---|
| before | 39,882 | 49,049 | 842 | 32.0 |
| with this, and with [introductions that count from a barrier](late-introductions.md) | 50 | 2,477 | 6 | 32.0 |

The two changes were not measured apart, except that this one's test loses 43 packets without it. **The time did not change,** on cores that others shared.

## What became of the patch

Parts 1 and 2 passed the tests of the core and of conformance. The rows of "The patch" include part 3, and the two were not timed again without it.
Part 3 gained nothing that showed on top of them. With it, one of the 1,000 seeds of `Hubs/Seeds.BreakNoPromise` gave a live peer up. We did not trace whether it caused that or only drew it, and dropped it.
The six scenarios of overload that had failed with it are those of open bugs. They fail when their seed *passes*, which any change of timing can bring about.
