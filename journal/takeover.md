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
