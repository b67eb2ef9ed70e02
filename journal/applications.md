# Applications on the one data path

**The problem.** Nobody had timed Python, libfabric, LAMMPS, GROMACS, PETSc or Devito with encryption and [the one data path](one-data-path.md). The goal for each program is the speed of tuned TCP. **Only Devito, and the solver with buffered sends, drew level.**

## Method

The machines had 32 Zen 3 cores (family 25, model 1) and ran nothing else, but two or three labs ran at a time, on cores of their own. Builds had LTO and default settings, the network was `clean`, and the contenders took turns.
"First" is 8a8a0ac8. The other columns are 0586ef71 and the changes up to this page, on another machine. Each has three runs, and none was left out. One of PETSc's first runs failed, since Open MPI's daemon did not start, which is before Sennit is loaded.

## Programs, at 4 x 1

| | first: speed in each round | Sennit | with buffered sends | Open MPI over TCP | over UCX | speed |
|---|---|---|---|---|---|---|
| the solver, µs | 0.67, 0.74, 0.80 | 120 (119-123) | 104 (100-132) | 111 (109-121) | 105 (99-106) | 0.88 |
| the stencil, µs | 0.71, 0.71, 0.70 | 1,404 (1,232-1,452) | 1,370 (1,137-1,472) | 1,037 (1,013-1,316) | 1,565 (1,178-1,631) | 0.74 |
| LAMMPS, s | 0.79, 0.87, 0.77 | 1.06 (1.03-1.45) | 0.99 (0.91-0.99) | 0.94 (0.91-1.01) | 0.86 (0.85-1.19) | 0.81 |
| GROMACS, s | 0.85, 0.84, 0.84 | 2.98 (2.74-3.35) | | 2.59 (2.39-2.60) | 2.42 (2.36-2.78) | 0.81 |
| PETSc, CG with Jacobi, ms | 0.68, 0.80 | 64 (50-75) | | 47 (47-61) | 57 (47-62) | 0.73 |
| PETSc, CG with GAMG, ms | 0.89, 0.67 | 195 (164-207) | | 182 (166-194) | 187 (179-214) | 0.93 |

PETSc solved a Laplacian of 48³ points under Open MPI 5. The others used 4.1.4. The stencil's earlier 0.96 was against UCX alone, which varies more than TCP does.
Devito's acoustic migration of 300 x 300 points ran only at 3 x 1, on three cores of a busy Zen 5. A shot took 0.203 s (0.196-0.206), against 0.202 (0.163-0.214) over TCP and 0.212 (0.210-0.244) over UCX, with the same bits.

## Interfaces, between two hosts

| | native | libfabric | MPI | the best baseline |
|---|---|---|---|---|
| 8 bytes one way, µs | 8.4 (8.0-10.0) | 8.8 (8.0-8.9) | 9.5 (9.4-11.6) | 7.9 (7.6-9.7), UCX |
| a stream of 1 MiB sends, with eight cores for both, GB/s | 5.0 (4.6-5.9) | 5.3 (4.7-5.5) | 4.8 (4.5-4.8) | 3.6 (2.6-4.3), UCX |

These are µs for one way of a blocking ping-pong of NumPy arrays.

| | 8 B | 4 KiB | 16 KiB | 256 KiB | 1 MiB |
|---|---|---|---|---|---|
| Sennit's Python interface | 36 (24-44) | 46 (38-46) | 52 (44-55) | 164 (162-176) | 523 (423-584) |
| mpi4py over Sennit | 14 (14-16) | 24 (22-25) | 31 (24-32) | 156 (143-162) | 475 (455-560) |
| mpi4py over the better of TCP and UCX | 9.6 (9.4-13) | 10 (10-15) | 12 (10-24) | 80 (67-140) | 220 (176-412) |

## The stall at a grant's end

In 4 of 22 runs, a ping-pong of 256 KiB took over 1,000 µs each way, where it otherwise takes 60 to 200. A trace of the system calls showed each message leave without its last 18 bytes, which followed the peer's delayed ACK 2 ms later.
The sender treated the last 128 bytes of a grant as spent, since they might not hold a record's head. But it asked for more only if its backlog reached beyond the grant. In between it did neither, and the next grant ended at the same place.
**A backlog that ends within the grant may now leave whole.** Its heads may then pass the grant by 128 bytes, as urgent records already could. Asking would have cost a round trip. Afterwards, 25 runs on a Zen 5 took 69 to 106 µs.

This and other changes of timing made the seeds of four open bugs into other runs, which fixes none of them. The starved gather shows again with seed 23, one of 61 that were tried.
The others are [now staged](replaced-tests.md#expected-failures-that-drifted).

## Where the rest goes

These are from traces and profiles on a busy Zen 5.

- **The stencil.** Its slowest rank spent 90 µs of a step sending and 130 receiving, against UCX's 70 and 45. The other ranks wait for that one's delivery ACKs.
- **A message of several packets** leaves [the short path](short-path-udp.md). With tracing, one of 16 KiB spent 2.5 µs before its system call and 3.2 after its arrival, against UCX's 0.1 and 0.4.
  The profile is flat: congestion control, the pacer, loss detection and the copy each have a few per cent of it. The kernel also delivered it 2.7 µs later than TCP's.
- **Python.** A send and a receive with their waits cost 9 µs even within one process: 1.7 and 2.2 for the posts, 1.8 and 2.9 for the waits, and 0.7 to free the requests. They make about ten calls through pybind11.
  A blocking send ends only on delivery, so all of that lies between an arrival and its answer. No ACK travelled alone.

## What failed

The stencil has two peers, which is too few for [a worker to take its turns](cost-per-byte.md#many-peers). All ranks threw these switches together every 22 steps, 30 times in each of three runs. The other columns are whole runs at 4 x 2, in seconds.

| | the stencil's step, % | night | phases | all-to-all |
|---|---|---|---|---|
| unchanged | 100 | 0.378 | 0.537 | 0.488 |
| a worker takes turns from two peers on | 100 (100-102) | 0.375 | 0.542 | 0.496 |
| and stays awake for 4 ms | 98 (98-99) | | | |
| two peers, and a caller that is leaving sends no share | 98 (97-99) | 0.386 | 0.528 | 0.487 |
| all three | 96 (94-96) | 0.375 | 0.512 | 0.519 |

Four per cent for a core that spins all the time, and 6% lost on the all-to-all, is not worth it. Whole runs of the stencil had seemed to gain 13% from the first switch alone.

## What is left to try

- The short path for a turn of a few packets would save about 2 µs of each such message. Congestion control would then miss those bursts.
- One call into the module for a Python wait, in place of three to five, and posts that do not go through pybind11's dispatcher.
- A worker that receives while the caller computes, for the stencil.
