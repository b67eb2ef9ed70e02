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
computes can wait 1 ms the first time; for the next 5 ms the progress thread looks every 250 µs.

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

**Nothing was changed.** A later takeover would delay every remote read of a process that computes, and every repair, and one of 4 ms did nothing measurable for the night at 4 x 2 (-1.6% ± 1.7 over 30 rounds).
The thing to try is a cheaper return for the caller, which now waits for the lock and moves a kernel timer.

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
