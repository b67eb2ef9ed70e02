# What lies between us and TCP on a clean network

**The problem.** [Version 0.5](speed-of-0.5.md) lost to the best baseline on `phases`, the all-to-all and every MPI program. We looked for a single cause: a round trip too many, a copy too many, or a pacer that held
an empty path back. **There is none.** The loss is the sum of three costs: the delivery ACKs of P1, two passes over the bytes, and a protocol that runs in user space. This page has their budget, and what was tried against each.

## Method

The machine was an idle virtual AMD EPYC (Zen 3, without AVX-512) of 32 cores, and the builds had LTO. The trials are in 5b15d1dc and 89ca05be, with their tools.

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
| A look in every millisecond | 0.0 | -3.0 | -1.4 | | |
| The gain from making all ranks' looks coincide | -2.4 | -0.8 | -0.2 | | |

The second row is the mean of looks that coincide and looks that do not. Without spare cores, whole runs and [the earlier trial](takeover.md#what-the-thread-costs-a-busy-rank) put its cost nearer 8%.
We first applied it whenever a region was open to peers (89ca05be). But then `phases` and the all-to-all paid too, for a region that nobody uses, and without spare cores they fell to 0.79 and 0.68 of the baseline's speed.
**Chosen: a look in every millisecond once a peer has accessed the domain's memory.** It holds for every provider. Only the first access, and those of the next 10 ms, can still wait for long.

With the first rule, in three alternating runs of `computing-target` over UDP, the longest read of a typical round took 1.20 to 1.24 ms, against 1.19 to 1.24 for 06e6643e. The worst of all took 1.34 ms against 1.39.
The chosen rule was timed only on a very busy Intel machine. In nine runs that read took 1.15 ms (1.12-2.16) against 1.14 (1.12-1.17), and the worst of all 6.1 ms against 7.7. `phases` and the all-to-all were not timed again.

**The wrong guesses** were that a timer is cheap to move in idle time, and that
a job in lock step would pay only once for looks that coincide. A socket by which a waiting peer wakes the thread would save that cost. It was not built, since it needs a second port, and a counterpart in every provider.

## What was kept

- **The CRC instruction beside the folding.** Zen 3's carry-less multiplier, and not memory, limits the checksum. With half of the bytes given to the CRC instruction, checking a packet takes 51 ns and not 65, and building one 67 and not 74.
  We had expected half the time. Larger shares were slower (66 and 79 ns at three quarters), and interleaving the instruction's chains changed nothing. The all-to-all gained 0.8 ± 0.8%, the stencil 0.7 ± 0.8, and the night nothing.
  Processors with AVX-512 keep the old loop.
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
| Pause four times as long | -0.6 | | -1.0 | | -0.5 |
| Yield a tenth as often | -1.7 | +0.7 | -1.6 | | |
| Yield four times as often | +0.4 | | +0.6 | | +1.5 |
| The progress thread takes over after 0.3 ms, with cores to spare | -3.6 | | -5.0 | | -6.3 |

The first is the only steady gain, but it lost 1% on steps of 4 MB, and one point is not worth letting unverified bytes into a receive's buffer.

| the progress thread | night, sleeping for up to 2 ms | night, computing, no spare cores | stencil, 2 x 12 | LAMMPS | GROMACS |
|---|---|---|---|---|---|
| takes over after 10 ms | +3.6 | +5.3 | +0.1 | +3.0 | +2.2 |
| after 2 ms | +0.2 | +3.0 | -0.5 | +0.5 | +1.8 |
| keeps its timer near, so that a returning caller need not move it | +0.3 | -1.5 | +1.4 | -0.1 | -1.5 |

So takeovers now cost 2 to 5%. A later one would delay remote accesses and repairs by as much as it is later, and was not taken.

## Idle cores, and fewer takeovers

These were tried later, in fd1d9022, d79624b3 and c359e729. None was kept. The gains are in per cent.

| with cores to spare | `phases` (± 0.7) | stencil, 4 x 1 (± 1.3) | night (± 3) |
|---|---|---|---|
| A spinning thread takes over at once when a post is usually followed by 60 µs of computing | +5.6 | +10.0 | +0.8 |
| It also makes that post's sends | +3.0 | +16.2 | -0.7 |
| It takes over whenever a receive is pending, and makes no such sends | +3.3 | +6.3 | -20.2 |

Switches that did nothing read up to +3 in those runs. So overlap would bring the stencil level with UCX, and leave `phases` near 0.87. What the thread saves is probably lost again as the endpoint's state and the data cross between dies.
It doubles the processor time, needs a lock without a bias, and does nothing where every core has a rank.

| | gain | why not |
|---|---|---|
| The takeover comes after 4 ms if no receive or send is awaited | GROMACS +3.9 ± 0.9 | Injects are not awaited, so their repairs, and all ACKs, would be as late. |
| Lanes start at 2 MiB, and not 1 | the all-to-all +1.4 ± 1.5 (+4.5 ± 0.9 from 4 MiB) | It lost 5.3 at 1% loss, and an exchange of 1.5 MB lost 11 to 20. |
| A prediction of the short path lasts 10 ms, and not 1 | -1.6 to +2.6 | That is within the errors. |

## Against the aims

These are medians of three whole runs of 89ca05be on `clean`, in shuffled turns, before lanes and bundles. They are microseconds for a step or iteration, or milliseconds for a run of LAMMPS or GROMACS.
The patterns' baselines were libfabric 1.17's `tcp;ofi_rxm` and `net`, and MPI's was Open MPI over UCX, in version 4 and, except for GROMACS, in version 5. Two runs did not start. The first round of the MPI programs was up to twice as slow for everybody.

| | Sennit | best baseline | speed | aim |
|---|---|---|---|---|
| night, 4 x 2 | 1,391 (1,339-1,451) | 1,802 (1,743-1,835) | 1.30 | 1.4 |
| the same without spare cores | 1,585 (1,467-1,697) | 1,879 (1,752-2,067) | 1.19 | 1.4 |
| `phases` | 1,762 (1,755-1,876) | 1,540 (1,534-1,544) | 0.87 | 1.1 |
| all-to-all | 1,849 (1,600-1,884) | 1,381 (1,202-1,383) | 0.75 | 0.95 |
| solver, 4 x 1 | 136 (126-311) | 114 (110-262) | 0.84 | 1.0 |
| stencil, 4 x 1 | 1,482 (1,434-3,029) | 1,323 (1,087-2,566) | 0.89 | 1.0 |
| LAMMPS | 1,038 (992-1,508) | 814 (798-830) | 0.78 | 1.0 |
| GROMACS | 2,858 (2,729-2,984) | 2,399 (2,392-2,526) | 0.84 | 1.0 |
| night at 1% loss, six runs against 06e6643e | 3,779 (3,573-4,108) | 4,060 (3,614-4,741) | 1.07 | 1.15 |

**No aim of speed is met,** and what differs from [the earlier figures](speed-of-0.5.md) is the measurement, not a gain. The stencil varies most: six more runs against Open MPI 4 gave 1.03, and three on another machine 0.78, or 0.92 at 2 x 12.
On that machine the solver took 110 µs under Open MPI 5 over Sennit (two runs), and 113 over the best baseline.
