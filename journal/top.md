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
