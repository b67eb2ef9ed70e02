# What lies between us and TCP on a clean network

**The problem.** [Version 0.5](speed-of-0.5.md) lost to the best baseline on `phases`, the all-to-all and every MPI program. We looked for a single cause: a round trip too many, a copy too many, or a pacer that held
an empty path back. **There is none.** The loss is the sum of three costs: the delivery ACKs of P1, two passes over the bytes, and a protocol that runs in user space. This page has their budget, and what was tried against each.

## Method

The machine was an idle virtual AMD EPYC (Zen 3, without AVX-512) of 32 cores, and the builds had LTO. The trials are in 118886b3, with their tools.

- **Switches.** Each idea is a switch. Every 17 or 34 ms all ranks throw all switches together, each at random, and count their posts. `bench/trial.py` fits each switch's gain to those counts.
  Its standard errors were 0.2 to 0.7 points, and 0.9 to 1.4 for GROMACS and LAMMPS. A switch that did nothing on this processor once read +2.7 for LAMMPS, so the true errors are perhaps twice as large.
- **The critical path.** A preloaded library times every system call. `crit.py` walks back from the end of the run, and wherever a rank had been waiting it jumps to the rank that sent what it waited for.
  It misses some of those jumps, more of them for TCP, and their time stays as "waiting". Tracing slows both sides.

## The budget

These are microseconds of the critical path in one step, from one run each, with the number of messages in brackets. The patterns ran at 8 x 1 against libfabric's `net`, and the MPI programs at 4 x 1 against Open MPI 4 over UCX.
"Small" is under 400 bytes, so the solver's halos are large for us and small for UCX.

| | all-to-all | TCP | `phases` | TCP | solver | TCP | stencil | TCP | LAMMPS | TCP |
|---|---|---|---|---|---|---|---|---|---|---|
| the kernel, large sends | 404 (26) | 389 | 150 (11) | 125 | 16 (2) | | 98 (6) | 167 | 104 (8) | 112 |
| the kernel, large receives | 171 (26) | 201 | 55 (11) | 76 | 5 (2) | | 30 (5) | 41 | 35 (9) | 77 |
| the kernel, small sends | 92 (8) | 36 (3) | 163 (16) | 58 (6) | 49 (6) | 62 (6) | 21 (2) | | 43 (5) | 6 |
| the kernel, small receives | 28 | 6 | 39 | 15 | 13 | 12 | 3 | 4 | 11 | |
| user space: the library, and for the patterns also the program | 609 | 229 | 1,212 | 1,005 | 28 | 10 | 98 | 36 | 109 | 25 |
| the program | | | | | 31 | 28 | 865 | 832 | 629 | 594 |
| waiting and empty reads | 193 | 291 | 131 | 148 | 6 | 2 | 15 | | 11 | |
| **the step** | **1,499** | **1,153** | **1,750** | **1,427** | **149** | **116** | **1,133** | **1,080** | **945** | **819** |

- **In the kernel, bulk costs us no more than it costs TCP.** The timelines that we read showed no wait for a grant or for the pacer, and no round trip before a message of up to 256 KB.
- **A delivery ACK that travels alone costs about 12 µs**, sent and received. That is 80 µs of the all-to-all's gap of 350, 130 of the 320 of `phases`, 20 of the solver's 33, and 50 of LAMMPS's 125. A send also waits until its receiver has stopped computing.
  The baselines complete a send once the kernel has it. Where MPI injects the halos, as Open MPI 5 does, or with buffered sends, the solver is level with UCX.
- **The two passes** cost 74 ns a packet at the sender and 103 at the receiver, where a plain copy takes 32. That is 200 µs of the all-to-all and up to 85 of `phases`.
- **The protocol** takes 1.7 µs for each small send or receive, and 3 to 4 for one of several packets, where UCX takes 1 to 1.5. No function has more than 3% of those instructions.

So 0.95 on the all-to-all would need both passes and the ACKs to be free, and 1.1 on `phases` would need more than all three. Only fewer sends, or idle cores, can give that.

## A read of a rank that has just begun to compute

The progress thread [looks only every 10 ms](takeover.md#what-the-thread-costs-a-busy-rank) beside a caller that is always there, so such a read took up to that long. The gains are in per cent.

| | night | night, no spare cores | all-to-all | `phases` | solver |
|---|---|---|---|---|---|
| The caller pushes the timer ahead, when it is idle if possible | -3.4 | | -2.3 | -1.7 | -7.2 |
| **A look in every millisecond while a region is open to peers** | 0.0 | -3.0 | -1.4 | | has no region |
| The gain from making all ranks' looks coincide | -2.4 | -0.8 | -0.2 | | |

The second was chosen. It is one rule, it needs no guess, and it holds for every provider. Its row is the mean of looks that coincide and looks that do not. **The wrong guesses** were that a timer is cheap to move in idle time, and that
a job in lock step would pay only once for looks that coincide. A socket by which a waiting peer wakes the thread would save the 3%. It was not built, since it needs a second port, and a counterpart in every provider.

## What was kept

- **The CRC instruction beside the folding.** Zen 3's carry-less multiplier, and not memory, limits the checksum. With half of the bytes given to the CRC instruction, checking a packet takes 51 ns and not 65, and building one 67 and not 74.
  We had expected half the time. Larger shares were slower (66 and 79 ns at three quarters), and interleaving the instruction's chains changed nothing. Processors with AVX-512 keep the old loop.
- **A small message is no longer pushed over datagrams.** The solver's speed did not change (+0.1 ± 0.8%), although the push saved 6% of a message's instructions. Every record is now pulled in its session's turn, and `send_now` means what it says.
  A turn is built by `ShortPath` if it is one predicted packet, and otherwise by `Transmitter`.

## What did not help

Gains in per cent, at 4 x 2, or at 4 x 1 through MPI. Two figures are from two sets of runs.

| | night | `phases` | all-to-all | solver | stencil |
|---|---|---|---|---|---|
| Check and place a packet in one pass, before it is verified | +1.0; +0.7 | +0.2; +0.1 | +2.0; +1.2 | -0.5 | +0.7 |
| An eager part of 2 MiB, so that no clear-to-send is needed | -0.4; +0.1 | -0.3; -0.3 | +2.4; -1.8 | -0.8 | +0.1 |
| A connected socket for each peer | +0.3 | +0.2 | +0.2 | -0.1 | +1.2 |
| Two bursts between reads | +0.6; +0.3 | +0.5 | +1.1; +0.5 | | |
| No empty read before an ACK leaves | +0.8 | +0.1 | -0.4 | -0.3; +0.9 | -0.7 |
| Read between long posts, so that clear-to-sends ride on bulk | +0.5 | 0.0 | +0.2 | | |
| An urgent ACK takes its session's burst along | +0.2 | | +0.4 | | |
| Hold the ACKs of messages that a new receive finds waiting | +0.6 | -0.1 | +0.2 | -0.2 | +0.4 |
| Finish one peer's bulk before the next | -0.2 | -0.2 | +0.6 | +0.7 | -0.3 |
| Send four times as much before leaving | +0.6 | -0.1 | -0.3 | | |
| Never hold a post | **-20.8** | -0.4 | +0.5 | -0.9 | -1.3 |
| Hold posts three times as long | -1.0 | -0.6 | -0.6 | | |
| Read 2 bursts at a time, and not 8 | +0.1 | -0.4 | -0.8 | +0.5 | -0.6 |
| Read into a huge page | +0.7; +0.2 | +0.1; +0.2 | +0.8; -0.1 | +0.2 | +0.1 |
| Do not prefetch the destination | -0.2 | +0.2 | -0.3 | -0.2 | -0.1 |
| Do not pause between polls | -0.7 | +0.3 | +0.6 | -0.1 | -0.5 |
| Yield a tenth as often | -1.7 | +0.7 | -1.6 | | |

The first is the only steady gain, but it lost 1% on steps of 4 MB, and one point is not worth letting unverified bytes into a receive's buffer.

| the progress thread | night, sleeping for up to 2 ms | night, computing, no spare cores | stencil, 2 x 12 | LAMMPS | GROMACS |
|---|---|---|---|---|---|
| takes over after 10 ms | +3.6 | +5.3 | +0.1 | +3.0 | +2.2 |
| after 2 ms | +0.2 | +3.0 | -0.5 | +0.5 | +1.8 |
| keeps its timer near, so that a returning caller need not move it | +0.3 | -1.5 | +1.4 | -0.1 | -1.5 |

So takeovers now cost 2 to 5%. A later one would delay remote accesses and repairs by as much as it is later, and was not taken.
