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

Three limits remain.

- Ranks that wait for each other keep blame that belongs elsewhere. With three hosts of 16, the sleeper had 44% and the next 36%, which is too close for a verdict.
- A machine with 128 busy loops beside its ranks was named in one view of three, and another machine in one. The job was hardly slower for them.
- Started while the job was still joining, it found ranks slowly in three runs, and had 1,313 of 1,536 after 19 views in one. That was not traced.

The aim of slowing a job by under 1% could not be shown. Ten steps took 16.0, 18.7 and 18.3 s with it, and 16.2, 12.8 and 15.7 without. Forty small steps took 14.2, 12.8, 10.1 and 7.6 s with it, and 9.6, 11.8, 10.0 and 10.6 without.
So the runs with it were 14% and 6% slower on average, which is within the spread of runs that are alike.

## Still wrong

- Ranks that wait for each other, probably by receives that an all-reduce posts early, form rings that take the blame. With three hosts of 16 ranks on one core, the sleeping host had 44% against 36%, and was not named.
  A real machine with 128 busy loops beside its 64 ranks was named in one view of three, and another machine in one.
- Started while a job of 1,536 ranks was still joining, the command had found only 1,313 of them after 19 views.
