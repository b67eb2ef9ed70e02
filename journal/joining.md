# Joining a job

**The problem.** 8,000 ranks on 1,000 machines must learn each other's addresses in seconds. The root may have one
slow core and 1,024 descriptors; machines start half a minute apart; a first packet may take seconds. A root that
sent everyone 8,000 plain addresses would send 1.15 GB, which is 38 s at 30 MB/s.

All figures are from one 32-core machine that other work kept at a load of 15 to 160. Nothing here has yet run on
1,000 real machines.

## What carries the rendezvous

| option | verdict |
|---|---|
| A TCP server | Not built. It needs a descriptor for each machine, right at the limit, and a second handshake to keep the key off the wire. |
| A PMIx fence, where there is PMIx | Not built. It cannot say who is missing or take a rank back, and it would be a second path. PMIx carries only the root's address. |
| A Sennit endpoint | Chosen. Admission, loss repair and encryption are there already. It held 10 descriptors with 8,000 sessions. Being UDP, it can share `MASTER_PORT` with PyTorch's store. |

The price: when the library is broken, a job cannot even start.

## Are relays worth it?

`bench/run join lab 32` (256 ranks), alternately with the call to `use_relay` in `job.cpp` skipped. Packets that reach
the root's machine in the whole job, two runs each:

| | with relays | without |
|---|---|---|
| root on time | 710, 770 | 2,866, 3,623 |
| root 9 s late | 1,941, 1,956 | 13,650, 13,639 |

Wall time does not differ at this size (0.85 and 0.94 s against 0.80 and 0.48). I guessed that a root without relays
would collapse at 8,000, and it did not: `bench/run join spread 8000`, where every rank reports directly, cost the serving
thread 1.3 s of CPU and the launcher 17 MB. That whole job took 30 s, on 8 cores for 8,000 processes. Relays stay
because they cut what a slow root must take, and what hammers it while it starts, 4 to 7 times.

A relay first was to listen on its machine's own address at the root's port. Under PMIx that port is the kernel's
choice, and on some of 1,000 machines an application's endpoint would have it. Hence a loopback address of its own.

## The tree

The roster is 52 KB, and the root sends it once. The fan-out of 8 is reasoned and not measured: 1,000 machines are 4
levels deep, against 10 for a binary tree, and each level may wait for a first packet; a rank sends at most 416 KB to other machines.
A dissemination barrier would use 10,000 pairs of machines or so, and the tree uses 999.

`bench/run join local 1000`, on 8 cores, from the launcher's start to its exit: 2.5, 3.3, 3.3 s (1.7 to 2.0 s at a
lower load). `bench/run join lab 48`: 1.5 s, and 1.8 s at 5% loss.

## Keeping out of the application's way

Reserved tags would not hide collectives from a receive that ignores all bits, and failures always reach the queue.
So there is a second endpoint. Idle, it takes 112 KB; the 8,000 addresses of the first take 285 KB. One-way time for
8 bytes in microseconds (`bench/python/pingpong.cpp` with the size changed), median and range of 11 alternate runs:

| | shm | udp |
|---|---|---|
| second endpoint in the job's domain (chosen) | 0.78 (0.69-0.96) | 6.1 (4.8-7.5) |
| in a domain of its own, with a second progress thread | 0.71 (0.67-1.39) | 6.6 (5.2-8.7) |
| rank 0 hosts the rendezvous in the job's domain (until 255c514) | **11.3** (9.4-13.0) | **24.5** (21.0-27.6) |
| and in a domain of its own (chosen) | 0.77 (0.67-0.93) | 6.2 (4.8-7.8) |

I had assumed that a thread asleep on an idle endpoint was free. It is not, in a domain that another thread drives.
`sennit run` hosts the rendezvous itself, so no benchmark showed it; only Slurm and mpirun users would have paid.

## Other mistakes

- The endpoint was enabled once the roster was in. A rank higher in the tree could post to it before that, and over
  shared memory alone got `no_route`. Fixed in 3c14561.
- A rank that reported and then died kept the roster from its subtree for the whole 2 minutes. Now its parent serves
  its children (c3cde26). Over UDP the job still takes two deadlines, 17 s, to name it: one there, one in the first collective.
- Closing PMIx after joining saved a thread, and made a later `MPI_Init` fail. The connection now lasts until exit.
- Only a named rendezvous chose the interface. Under PMIx rank 0 picks the address, so it took its default route, and
  under Slurm Debian's 127.0.1.1 had the same effect. The first and last of the launcher's host names now serve as
  landmarks: one of them is another machine, and two look-ups cannot flood a name server as 1,000 for each rank would.
- The rendezvous's thread and PMIx's took signals. A program that blocked one after joining, to wait for it, was killed
  by it. Under `sennit run` no rank has either thread.
