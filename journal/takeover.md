# When the progress thread takes over

**The problem.** With the checksum mended, the night on `clean` (4 hosts x 2) still took 1.9 ms a step against the rivals'
1.2, and used more CPU than 8 ranks have wall time, so progress threads were running. A timeline of every system call showed
why. The caller kept the progress thread away by pushing a kernel timer ahead of itself, and brought it in to 250 µs whenever
something was held back. Moving a timer costs 13 µs in a virtual machine, and it did so 7 or 8 times a step. And a caller
that was only busy filling buffers or taking in a batch let the timer fire: the progress thread took the lock 3 times a step, and
each hand-over stalled the caller for 100 µs or more.

**Options.**

| | median step |
|---|---|
| the caller moves a timer, and the progress thread never wakes beside it | 1.92 ms |
| the caller notes the time of each visit, and the progress thread wakes once a millisecond to look | 1.08 ms |

One traced run each of `sennit night --steps 300`, at real-time priority on a loaded machine. The second landed as
6099432.

**The cost.** The progress thread's looks are about 3% more CPU than the ranks' wall time. Something held back by a caller that then
computes could wait 1 ms the first time; for the next 5 ms the progress thread looked every 250 µs. [That rule has gone](#what-the-thread-costs-a-busy-rank).

**The wrong guess** was that a thread that never wakes is the cheapest. It is, if keeping it asleep is free.

## What it costs GROMACS

GROMACS has about 0.8 of the best baseline's speed on `clean`. Each of its steps computes for 1.1 to 1.4 ms and then makes some 17 blocking exchanges, so the progress thread takes over in every step, just before
the caller comes back. That thread used 4% as much CPU as the ranks' wall time. We timed every `MPI_Sendrecv` and `MPI_Alltoall` from the moment when its last participant had entered it, in a scratch build with two switches.
These are milliseconds for a rank in the median run of six (`bench/run mpi gromacs`), on an AMD machine whose speed varied.

| | small exchanges | exchanges over 4 KB | all-to-alls | sum | whole runs, s |
|---|---|---|---|---|---|
| as it is | 311 | 168 | 203 | 682 | 2.97-3.91 |
| no post is held back | 341 | 186 | 177 | 704 | 3.30-4.20 |
| the takeover comes after 10 ms | 228 | 157 | 179 | 564 | 2.93-3.60 |
| both | 229 | 156 | 150 | 535 | 3.00-4.06 |
| Open MPI over TCP | 222 | 142 | 131 | 495 | 2.92-3.85 |
| Open MPI over UCX | 198 | 134 | 134 | 466 | 2.92-3.66 |

So the takeover is about 60% of what these calls lose against TCP. Holding back the posts of an all-to-all, which go to different peers and so share no packet, is perhaps another 15%. The whole runs were too noisy to
confirm either, and the calls' loss of 0.2 s is only half of the 0.4 s that six steadier rounds showed: 2.84 s (2.76-2.97) against 2.43 (2.39-2.51). The rest is not explained.
Our first guess was that a buffered send lay held while its caller computed. It was wrong: on an Intel machine, at most 64 of some 40,000 small exchanges were 150 µs late.

**Nothing was changed at that time.** A later takeover would delay every remote read of a process that computes, and every repair, and one of 4 ms did nothing measurable for the night at 4 x 2 (-1.6% ± 1.7 over 30 rounds).
The thing to try is a cheaper return for the caller, which now waits for the lock and moves a kernel timer.

## What the thread costs a busy rank

**The method.** In 01dd00fb, on the branch `trial/progress-thread`, each idea is a switch. All ranks change between the variants together every 34 ms, and
`bench/switch.py` counts the posts in each time slot. The figures are gains of speed in per cent, on a virtual AMD machine, without link-time optimisation, with a core for each rank
unless the row says otherwise. The standard error is 1 to 2 points, and 3.5 for the solver. Every variant from the third column on includes the second, and from the fourth on the third.

| the night at 4 x 2 | a look every 10 ms | the timer only moves earlier | no 250 µs rule | the caller spins for the lock | the thread follows its caller's core | `SCHED_BATCH` | the last two |
|---|---|---|---|---|---|---|---|
| computing for up to 2 ms | +19.0 | -0.1 | +1.5 | +4.3 | -0.4 | +12.9 | +15.0 |
| the same on 16 cores | +4.7 | +1.9 | +2.6 | +4.2 | -11.4 | +2.5 | -2.8 |
| sleeping for up to 2 ms | +17.6 | +2.7 | -0.5 | -0.8 | +4.9 | +1.2 | +6.8 |
| the same on 16 cores | +4.2 | +2.0 | +3.5 | +5.0 | +3.3 | +4.9 | +3.4 |
| sleeping for up to 5 ms | +2.9 | -2.1 | -0.1 | -2.7 | +1.8 | -0.3 | +3.4 |
| at 1% loss | +7.1 | -1.1 | -1.9 | -0.9 | -0.2 | +5.7 | +4.7 |

**The wrong guess** was that only takeovers are dear. Ranks of the plain night are hardly ever taken over from, but the thread woke 2.6 times in a step of 2.2 ms, at 29 µs each.
That is under 4% of a core, but in lock step everybody waits for whoever is interrupted. Against a look every 10 ms, the old rules cost the night 9.6% of its speed,
`phases` 8.4, the all-to-all 5.1, the solver 14.3, LAMMPS 12.6 and GROMACS 14.8.

**Chosen.**

- The second to fourth columns. With cores to spare they gain as much as having no thread at all.
- Slack: the gap between looks grows by a sixteenth of the time that the caller stays, up to 10 ms, and each absence takes its length off. So a caller that is always there gets the first column,
  and one that computes for much of its time is watched as before.
- `SCHED_BATCH`, but only for a domain without regions whose absences are under 4 ms. A pinned rank would otherwise answer remote reads once in a time slice.

**The price** is the first absence after a long presence. These are reads over UDP on loopback from an unpinned rank that polls and computes in turn: the mean time of a read in µs, and the longest of a typical
round in ms, in three alternating runs on a machine whose host was overloaded. On an Intel machine, five more runs of the second row gave 20 to 22 µs against 20 to 23, and 1.1 ms for both.

| polls; computes, ms | 06e6643e | now |
|---|---|---|
| 0; 3 | 111-206; 1.2 | 131-300; 1.2 |
| 0; 50 | 64-65; 1.7-1.9 | 83-98; 1.5-4.9 |
| 200; 20 | 65-81; 1.3-1.4 | 115-167; **4.2-8.1** |

**As landed,** against 06e6643e, with the [faster bursts](bulk.md) of the same hour in between. The host gave this machine so little time that every figure is two to three times the usual, and there were only one to four runs of each, so
they show a direction and no more. Times are µs a step or iteration, or seconds, with a core for each rank. The baseline is the best of Open MPI 4's TCP and, for the first three rows, of two versions of `tcp;ofi_rxm`.

| | 06e6643e | before these changes | after | baseline |
|---|---|---|---|---|
| the night, 4 x 2 | 6,687 | 6,915 | 4,503 (3,575-5,432) | 4,561 |
| `phases` | 7,672 | 4,109 | 2,839 (2,373-3,304) | 2,780 |
| the all-to-all | 6,993 | 8,701 | 6,675 | 3,690 |
| the night at 1% loss | 12,910 | 14,850 | 11,090 (10,100-12,080) | |
| the night over MPI | 9,387 | 8,352 | 5,992 (5,629-6,076) | 4,716 |
| the solver, 4 x 1 | 342 | 375 | 317 (269-384) | 260 |
| the stencil | 6,629 | 5,862 | 5,363 (4,242-6,485) | 3,133 |
| LAMMPS | 2.52 | 2.12 | 2.09 (1.92-2.13) | 1.75 |
| GROMACS | 11.0 | 7.23 | 7.08 (6.62-7.54) | 5.61 |

With two or three cores to spare, single runs of the first three took 5,700, 3,976 and 6,298 µs, against 4,756, 5,782 and 6,658 before, and the baselines' 5,210, 3,618 and 3,837.

**What is left.** A rank with regions that computes for up to 2 ms in a step, with no core to spare, still loses about 15%, and one that sleeps about 17%. In such a step of 4,150 µs the old thread ran for 450.
By the counts, about 110 of that was 7.5 wake-ups, 110 was eleven more small sends, and 75 was moving the timer, of which a half has gone. The rest is work that the caller would have done.
**Not built:** a second socket, by which a peer that has waited for a millisecond wakes the thread. It would need no looks at all, and would remove the price above.
That price is [no longer paid while a region is open to peers](clean-network.md#a-read-of-a-rank-that-has-just-begun-to-compute).

## Real-time ranks

A thread inherits its creator's policy, priority and cores, so under `chrt -f` with `--pin` the progress thread never ran while its rank computed,
and the rank was declared dead. The progress thread now takes the next higher priority, since it sleeps whenever it is idle. Without
the right to that it drops to the ordinary policy and leaves the pinned core: it then needs an idle core, or the 5% that the
kernel keeps from real-time tasks. The emulated adapter spins, so it always takes the second way.

## Looks that find a caller waiting for its core

With 64 ranks of the night on 2 cores, the progress threads took 13 to 14% of all CPU time, nearly all of it in waking and going back to
sleep. A caller that has offered its core, or was preempted with the lock held, is overdue but will go on by itself. Each look that finds one
now doubles the gap to the next, up to 64 ms, and any other look halves it. With a limit of 16 ms the share fell to 9.5%.
On an idle machine, 15 steps of 100 ranks on 4 cores took 0.95 to 1.0 s, against 1.14 to 1.34 some commits earlier; that includes other changes.

A caller may also hold the lock at every look because it is busy with calls that make no progress, such as `cancel` or `inspect`. So one that is
250 ms overdue is contended with after all: see [second-look.md](second-look.md).

Doubling whenever the caller is found yielding, overdue or not, would be wrong: on a pinned rank the progress thread often runs just because its
caller has yielded, and the next hand-off would be late on a machine with cores to spare.
