# The job layer at 65,536 ranks

## The problem

Every rank kept its own copy of every list that is as long as the job. By the sizes of the types, a rank of 65,536 would have had these:

| | MB | now |
|---|---|---|
| three views during a recovery | 7.9 | shared |
| the tree of each group of all ranks; a job with a checkpoint has two or three | 3.4 each | one, shared |
| the buffer for the address table, which was filled with zeros | over 10 | only the 1.1 that arrive |
| the plan of a restore, with a vector for each part | about 13 | about 3, in flat arrays |
| eight buffers for the longest possible report | 190 of address space | 16 KB, and they grow if a report is truncated |
| two address vectors, and the list of relays | 5.6 | unchanged |

The simulator showed the same: 2,048 ranks took 858 MB, and each rank's share grew with the job. After the loss of 5% of the ranks, every report would also have carried 50 KB of replacements,
to ten neighbours of each rank.

## The choice

A `Table` is an immutable array whose name is a hash of its elements, or of what they were computed from. A process looks for the name in the machine's System V segments, and makes the table if it is not there.
Processes that race write the same bytes. So there is no lock and no owner, and without shared memory only the saving is lost. A report names a table of a page or more, and a receiver that cannot find it asks for the whole.

These were weighed, and not built:

- **One process of the machine makes the tables.** Its pause would hold up the others.
- **A view as the first list and its differences.** The differences after a loss of 5% are 130 KB, for each rank and for each view, and they would still travel in every report.
- **Address vectors in shared memory.** The application may change them, and every message looks into them.
- **Sharing the tree of every group.** The kernel has 4,096 segments, and a program with many groups would take those that liveness needs.

Suspicions from other machines used to be flooded along the ring inside each machine too. They now take only its tree, which is one report for a rank in place of up to nine.

## The time until a write-off

Each member times a suspect's silence for a whole timeout, from when it has heard the question. The question came after a quarter of the timeout, so a write-off took 10.6 s, and came 2.35 s after the detection.

- **Counting that quarter towards the timeout** would give 8.5 s. But a machine with a bad link could then have a rank written off for a pause of 6.4 s. That is a weaker promise, so it was not built.
- **Asking after an eighth** gives 9 to 9.6 s, and 1.18 s from the detection, both with 2,048 simulated ranks. What a machine says of a rank can be older than that, so the rank is first sent a report to acknowledge. This was chosen.

We guessed that the report would prevent false alarms. It did not, with 512 real ranks on 3 cores: each question was flooded and caused more, steps took 2.3 s in place of 0.55, and the job had a needless recovery.
So a refutation now makes every member wait a quarter again, for eight timeouts. Steps there still took 0.69 to 0.76 s, against 0.47 to 0.72 s with a fixed quarter, in three alternating runs on shared cores.
Becoming patient already when an acknowledgement is slow showed no gain, and was dropped.

The aim of 9 s is missed by up to 0.6 s. It would need a question within 0.5 s, which is less than the time between two keepalives.

## The step with the crash

With 4,096 ranks on 17 cores it took 23 ordinary steps. The guess was that the new epoch opens all its sessions again, but a profile showed the collectives' own thread.
While a caller waited for a request, such as the barrier that begins an epoch, that thread woke every millisecond to see whether the caller had left. So the ranks that were ready took the cores from those that were not:
the thread had two thirds of all samples, for 5 s. It now sleeps until a caller that stays for over a millisecond wakes it.

These are three alternating runs of `sennit night --survive --crash 85 --steps 12 --step-bytes 200KB`, on 16 lab hosts of 32 ranks and 3 shared cores.

| | the step with the crash, in s | in ordinary steps |
|---|---|---|
| 0.4 | 9.8, 6.7, 14.1 | 18, 14, 16 |
| now | 3.8, 6.4, 3.5 | 5.3, 9.2, 4.6 |

What is left is about 1.5 steps that the crash undoes, 1.5 for agreeing, 0.7 for the barrier, and 2 for the first step on new sessions.

## What grew faster than its work

With 4 ranks, this is the processor time of rank 0 in seconds, in one run each.

| | 4,000, before | after | 40,000, before | after |
|---|---|---|---|---|
| groups with a call pending when a rank crashes | 0.69 with the notices indexed alone | 0.19 | over 5, likewise | 2.6 |
| messages in one `exchange` | 0.02 | 0.01 | 2.0 | 0.09 |

The causes were linear searches in `FailureNotices` and `PendingTransfers`, and the table by which `cancel` finds a receive, which any later post made stale.
The engine also walked all its removed groups at each completion, and all calls of a failed group.

Each rank that joined also asked the kernel for its interfaces once for every record in `/var/tmp`. In the lab, whose hosts share that folder, joining 512 ranks took about 14 s for that.

## Not done

- A restore gives every rank 0.8 MB of holdings, so it is too large to simulate at this size. Planning one takes a real rank 15 ms, and joining 55 to 70 ms of processor time.
- Without `survive`, every rank in `recover` asks the one bootstrap server ten times a second. That has not been tried at this size.

## Earlier figures

Version 0.3 was simulated with 8,000 ranks on 1,000 machines that take 100 µs for a packet. From the detection it took 0.1 s to recover from a killed rank, 0.34 s from the leader's killed machine,
0.7 to 1.0 s from a silent machine, and 1.2 to 1.4 s from 30. It did not yet wait for a quorum's finding.
