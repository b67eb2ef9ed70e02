# When a worker pays, and what is left of a step

**The problem.** After [a worker began to send for many peers](cost-per-byte.md#many-peers), `phases` seemed 6% slower, and nobody knew why. The all-to-all had 0.68 of tuned TCP's speed, and the dense nights 1.17 and 1.29.

## Method

All ranks threw the same switches every ten steps of one run, as in [critical-path.md](critical-path.md#method). [The switches](patches/worker-switches.patch) are those of the last set with workers, and apply to 8a8a0ac8.
The machines were virtual, with 32 Zen 3 cores (family 25, model 1), and builds had LTO. Shapes are 4 x 2 on `clean` unless a row says otherwise. Each figure is one run's gain in per cent, with an error of 0.4 to 1.3, or about 3 for steps of several MB.

## Why phases got slower

With no worker at all they were 2 to 3% faster on a quiet host, and 5.6% on a busy one. Their messages average 30 KB. Three of them were enough to wake the worker, and were gone before it came.
So the caller paid for the wake-up, which in a virtual machine goes through the host, and got nothing for it. The night and the all-to-all gain 8 to 11% from the same worker.

## What was kept

| | phases | night | all-to-all | night, `wire` |
|---|---|---|---|---|
| The worker is woken only if about 256 KB wait | +2, +1, +1.9 | 0, 0, +0.6, -0.6 | -1, +3, +0.1, -0.8 | -0.7 |
| While it is awake it gets all sends for 4 ms after bulk for many, and not 1 | | +2.0 | -0.1 | +1.3 |
| Meanwhile a backlog is spread from 2 MiB, and not 1 | | -0.7, +0.6, +2.4 | +5.2, +3.9, +0.6, +3 | +1.7 |

Most of the last row was measured with 4 MiB, which is the same for blocks that are all under 2. Spreading wakes more workers at both ends, for a transfer that two lanes already share.
**It has a price:** the all-to-all lost 3.1 on `wire`, and about 2 at 1% loss. With steps of 4 to 16 MB, 2 MiB gave -1 to +5 in four cases, 4 MiB 0 to +5, and 8 MiB -11 to +9.

## What did not gain

| | night | all-to-all | others |
|---|---|---|---|
| Two workers for four peers or more | -4.7, -3.2 | -0.7, -1.4 | |
| The worker idles for 5 ms before it sleeps, and not 1 | +0.6, +0.1 | -2.3, -2.0 | phases -1.1 |
| It idles for 0.3 ms | -2.1 | +1.4 | `wire` -3.4 |
| It pauses 48 times as long between looks | -1.8 | +0.5 | |
| Twice as many turns may wait for it | +1.1 | +0.2 | |
| It gets small sends only while it is idle | -0.7 | +0.1 | |
| One waiting peer keeps it at work | -1.0, -0.6, +2.1 | 0, -0.5, -0.9 | `wire` +5.3, +1.8; the 4 ms above do much the same, and end by themselves |
| A backlog is spread from 256 KB while it is awake | -0.9, +0.9 | -4.7, -2.2 | |
| The longest backlog goes first | -0.2, +0.3 | +2.0, -0.3 | 3 x 8: -2.0 |
| Workers read and open once 1 MiB is granted, as at a gather's root | -1.0 | -2.6 | 3 x 8: -3.6 |
| Bundles do not rest during bulk; or not while eight small turns wait | | | 3 x 8: +2; -1. 2 x 14: +2; +1. 8 x 3: -1; -3 |
| Delayed ACKs wait 20 ms, and not 2 | -0.6, +0.1 | +1.8, +0.1 | 3 x 8: +0.6; 2 x 14: +1.1; on a Zen 5, 8 ranks on one core: +2.6 ± 1.5; 24 on two: +2.4 ± 1.5 |

**The ACK of a delivery ACK** is at most what the last row saves, since on idle cores it mostly rides with the next step's data, or leaves while its sender waits. We designed two ways to be rid of it, and built neither.

- *A delivery ACK that asks for no ACK.* If it is also the first to acknowledge its message, the sender's timer covers its loss. But its record stays in flight, so liveness must learn to overlook it,
  and an endpoint that closes must wait for a peer that may have stopped long after it had all that it needed. That is a poor trade for 1 to 4%. It also saves nothing with a peer that is met only once.
- *A mark in the ACK frame,* up to which every message is delivered unless the stream has said otherwise. That is state and not data, so it needs no ACK. It would take a message from three packets to two,
  and save up to 18 of [a crowded rank's 82 sends](dense-steps.md#the-counts). It must outlive the active session, and moves P1 from messaging into the transport. It is the lever to try for the largest jobs.

## Results

"Before" is 8a8a0ac8, and "after" is 78f0c3a2, which has other work too. These are seconds on one quiet Zen 3, with default settings and fresh seeds: the median and range of three runs in turns, with none left out.

| | before | after | baseline | speed, before; after | goal |
|---|---|---|---|---|---|
| the night on `clean`, 4 x 2 | 0.702 (0.611-0.769) | 0.665 (0.652-0.903) | 0.801 (0.785-0.830) | 1.14; 1.20 | 1.3 |
| the night on `clean`, 3 x 8 | 1.05 (0.962-1.05) | 1.01 (0.936-1.04) | 1.11 (1.08-1.19) | 1.07; 1.10 | 1.5 |
| the night on `clean`, 2 x 14 | 0.923 (0.895-0.939) | 0.933 (0.856-0.956) | 1.10 (1.02-1.16) | 1.19; 1.18 | 1.5 |
| the night on `wire`, 4 x 2 | 0.609 (0.551-0.719) | 0.571 (0.561-0.604) | 1.10 (0.867-1.11) | 1.80; 1.92 | 2 |
| the night on `lossy`, 4 x 2 | 0.379 (0.351-0.388) | 0.335 (0.325-0.354) | 1.68 (1.60-1.72) | 4.44; 5.02 | 5 |
| the all-to-all on `clean`, 4 x 2 | 0.585 (0.550-0.632) | 0.566 (0.533-0.582) | 0.395 (0.382-0.397) | 0.67; 0.70 | 0.9 |
| phases on `clean`, 4 x 2 | 0.568 (0.560-0.592) | 0.544 (0.541-0.579) | 0.462 (0.446-0.465) | 0.81; 0.85 | 1 |

**All the ranges of before and after overlap,** so whole runs prove no gain, although they agree with the switches. Only the goal on `lossy` is met, and barely.
On `clean` this machine gave lower speeds than [the last](cost-per-byte.md#results), which had 1.28 and 1.17 at 4 x 2 and 3 x 8 for much the same code as "before".

## What stands in the way

- **A host that is short of cores.** On one machine the worker *cost* the night 31% and the all-to-all 11%, and 24 ranks ran seven times slower than usual. We did not record what the host took then. At up to 1.7% the worker still gained.
  The guest counts its cores as idle either way. Resting when `/proc/stat` shows much stolen time should help, but we could not make a host busy to try it.
- **In the all-to-all,** the heaviest sender needs about 45 µs for each burst, on one lane for each peer, and further lanes cost as much to wake as they save.
- **In phases,** a rank makes about nine small sends of 15 µs in a step, where TCP makes three. The others are P1's delivery ACKs, and it then waits for those of ranks that are computing.
- **Lanes retransmit without loss on `clean`:** up to 0.3% of the packets with steps of several MB, and 2% on a busy machine, where nearly all came twice. A worker that is late by 0.5 ms looks like a loss.
