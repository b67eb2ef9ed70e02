# A live view of a job

## The problem

`sennit stat` shows one process, and `sennit explain` a job that has ended. Nothing showed which machine a running job was waiting for. The view had to work for MPI jobs, which have no launcher of ours, and within a firewall's range of ports.

## How to reach a machine

| option | verdict |
|---|---|
| Figures in every heartbeat. | Heartbeats go only to machines that are waited for, and only in large jobs, so no machine hears from all. Every job would pay. |
| A service in the witness. | It has no port, and would need one on every machine that others can find. |
| A local rank does the asking. | It has the paths and the key. But it would handle 5,000 packets in each round of the largest job, and so become the slowest. |
| **A signed datagram to any rank's own port, and samples in shared memory.** | Chosen. It needs no new port, thread or timer. |

The ranks could have posted samples on a timer while they were watched. A call from the rank that was asked makes all samples of one moment, which the chains of waits need.

A job on one machine, or under `sennit mpirun`, has a key that its user never sees. So the command gets a derived key from a rank, through a channel that only the user can open.

## What "slowest" means

The time that each rank spends in waits would be the usual measure, but an MPI polls, and counting that would put a clock on the hot path. A sample costs nothing until it is taken: the thread that reads the call, and how late, shows whether the program was in the library.
That alone cannot name a machine with a slow link, where everybody waits. Following who waits for whom covers both. It takes the youngest pending operation, since the oldest is often a receive that is posted for good.

A rank that waits only for "any peer" blames nobody. A program that sleeps in its own `epoll` looks as if it were computing.

## HTTP

libevent's server was chosen, since PMIx already depends on it wherever Sennit is built. cpp-httplib needs threads, and in Debian also brotli and zlib.

## Results

On six emulated hosts of a busy machine, `sennit top --once` named the host that slept in each step after 3.6 s: in the night with 24 ranks (57% of the blame, against 18% for the next), and in an mpi4py program with 12 (97%, against 3%).

## On real machines

With 64 ranks on each machine's four cores it named nobody, three times of three, although one of 24 machines slept in every step. One call wakes all ranks of a machine at once, so most read it after more than 250 µs and counted as busy:
idle machines showed 26 to 30% of waiting. The time that a rank spent in its wait, or in offering its core, no longer counts. They then showed 99 to 100%, and the sleeper had 62 to 75% of the blame against at most 13% for the next.

Three limits remained, which the next section deals with.

- Ranks that wait for each other keep blame that belongs elsewhere. With three hosts of 16, the sleeper had 44% and the next 36%, which is too close for a verdict.
- A machine with 128 busy loops beside its ranks was named in one view of three, and another machine in one. The job was hardly slower for them.
- Started while the job was still joining, it found ranks slowly in three runs, and had 1,313 of 1,536 after 19 views in one. That was not traced.

The aim of slowing a job by under 1% could not be shown. Ten steps took 16.0, 18.7 and 18.3 s with it, and 16.2, 12.8 and 15.7 without. Forty small steps took 14.2, 12.8, 10.1 and 7.6 s with it, and 9.6, 11.8, 10.0 and 10.6 without.
So the runs with it were 14% and 6% slower on average, which is within the spread of runs that are alike.

## Rings

At first a sample named one peer, and a ring of waits kept its blame, so that the two ends of a slow link would get it. But a rank of an all-reduce posts the receive from its parent together with those from its children, and ages are counted in milliseconds.
So a parent and a child often named each other, and took the blame of all below them.

| option | verdict |
|---|---|
| Share a ring's blame among the ranks that are not waiting. | Rejected by reasoning. Behind a slow link nearly all ranks wait, so a stray busy one would get it all. |
| Name several peers, and blame the strongly connected components that have no way out. | Rejected by reasoning. Behind a slow link the whole tree of an all-reduce is one component. |
| **Name four peers, and say whether a transfer is under way.** | Chosen. Blame then ends only where something takes time, and rings need no rule. A sample grew from 80 to 136 bytes. |

A machine that shares its cores with busy loops then had only 16% against 9%. Its ranks take their samples once they have a core, and by then they have caught up, so that most chains led nowhere.
Such chains now end at a rank that read its call 10 ms late or more. Without that bound, the lag of any dense machine would outweigh a sleeper that others await only as "any source".

These are the shares of the slow machine and of the highest other one, in the night on emulated hosts of a busy machine. Each is from one view, unless it is a range.

| hosts x ranks | the slow machine | before | now |
|---|---|---|---|
| 3 x 16 | sleeps for 20 s | 71%, 23% | 100%, 0% |
| 4 x 16 | has one rank that sleeps | 44%, 50%: not named | 100%, 0% |
| 6 x 4 | sleeps for up to 0.2 s in each step | 41%, 16% | 89%, 4% |
| 6 x 4 | loses 20% of its packets | 19%, 48%: **another was named** | 45%, 19% |
| 6 x 4 | receives at 20 Mbit/s | 39%, 30%: not named | 43%, 16% |
| 6 x 4 | shares its core with 24 busy loops | 47%, 34%: not named | 63 to 84%, at most 10%, in four views |
| 6 x 4 | has a stopped rank | not tried | 83%, 0% |
| 6 x 4 | does not exist | rank 0's was named, with 32% | nobody was named |

The slow search among ranks that joined late had a plain cause. An exploration made unlisted ranks take a sample, but only the next one fetched it, four rounds later, and it was then dropped as too old. It now makes the rank known.

What is left is a matter of meaning. A rank that sleeps outside the library while nobody needs it still counts as holding itself up, so its machine can be named in a job that has no other cause to show.
The picture in the manual is the output of such a trial, drawn by `bench/terminal_svg.py`.

Among 1,024 ranks on 16 emulated hosts of an idle machine, it named the host that slept for up to 2 s in each step after 3.6 s, in three views of three. That host had 93 to 100% of the blame, and the next at most 1%.

## Chance

On loaded cores the command missed the slow machine in ten views, and once named another. The verdict compared only the sums of twelve rounds, so one or two rounds in which some rank was late could decide it.
A sample that was not renewed also counted in up to three rounds. An independent study of 9eaccee6, made by a model, advised naming none unless the samples show it.

| option | verdict |
|---|---|
| Demand a least share of the blame. | Any figure would be fitted to one job, and a large job can be slowed by a machine with a small share. |
| Watch for longer. | It makes the mistake rarer, and every view later. |
| **Also test the lead over each other machine, round by round.** | Chosen. The sum of the differences must exceed 2.33 times the root of their squares, which chance does about once in a hundred views if rounds are independent. A repeated sample has no weight. |

In a simulated job where a random machine is late in each round, the old rule named one in 867 of 2,000 views among two machines, and in 514 among eight. The test of the new rule allows fewer than 40.
The one wrong view on real cores was not reproduced.

A verdict now takes at least six rounds that agree. A machine that holds the job up in fewer than half of the rounds is not named, although its row still shows the blame.

## Cost

Whole runs could not show it: three pairs on an idle machine took 1.55 s (1.38-1.61) alone and 1.59 s (1.42-1.64) watched. So `bench/run top` stops and continues the command every half second beside one long night, and compares neighbouring windows.
It counts processor time and packets in a night whose ranks only wait, where no work hides them. These are means for a second at 3 x 8, on an idle machine of 32 cores, from 36 pairs of windows in the first row and 8 in the others.

| | alone | watched | difference, with its standard error |
|---|---|---|---|
| the night's traffic, MB | 6,893 | 6,936 | +43 ± 37 |
| a waiting rank's processor time, ms | 6.01 | 6.54 | +0.52 ± 0.19 |
| its packets, loopback included | 25.5 | 31.2 | +5.7 ± 1.0 |
| the command's processor time, ms | | 5.3 | |

The watched night was 0.6% faster, which is noise. Two standard errors allow a slowing of at most 0.5%. An earlier count on such a machine, with three pairs of windows of 2 s, gave 1.5 ms and 6.9 packets for each rank.
A rank reads four calls a second in a job of any size up to 250 machines, and fewer beyond. The cost was not measured among 1,000 ranks.
