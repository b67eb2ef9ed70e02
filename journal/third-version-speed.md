# Version 0.3 against its targets

**The problem.** Version 0.2 gave up speed where nothing is lost. The short paths ([over datagrams](short-path-udp.md), and over shared memory below) were
meant to end that, and many rules of the protocol changed beside them. This page has what came of it. [docs/performance.md](../docs/performance.md) has the
commands, and the figures of the final code, which are later than these and have [raw results](results/third-version/README.md).

The figures are from three sessions on idle AMD EPYC machines of 32 cores, without AVX-512. Most are from the last, at fcf6c89. Those marked * are from the
two before it, at most an hour of commits earlier. In the last session the night on `clean` at 3 x 8 ran out of time while the host was starving the virtual
cores, and gave no figure. Each row is one run, with the contenders taking turns. Figures are speeds against the best baseline of that run.

| on `clean`, unless named | target | 0.3 | 0.2 (029b97a) | 0.1 (cb1e891) |
|---|---|---|---|---|
| the night, 4 x 2 | 1.3 | 1.25; 1.22* | 1.26; 1.26* | 1.25; 1.19* |
| the same through libfabric | | 1.32; 1.24* | | |
| the night, 3 x 8* | 1.3 | 1.19 | 1.30 | 1.21 |
| `phases` | 0.97 | 0.85 | 0.84 | no such pattern |
| the all-to-all | 0.9 | 0.79 | 0.81 | 0.73 |
| 1 MiB through libfabric*; from one buffer* | 1 | 0.81; 0.94 | 1.23; 1.34 | |
| the solver, 4 x 1; 4 x 2 | 0.95 | 0.95; 0.84 | 0.88; 0.70 | 0.71; 0.55 |
| the same with buffered sends | 1.1 | 1.08; 0.92 | | |
| LAMMPS; GROMACS; hpcc, with buffered sends | 1 | 0.97; 0.80; 0.56 | | |
| the encrypted night, 4 x 2 | | 0.76 | 0.94 | |
| `wire`, 4 x 2; 3 x 8 | as 0.2 | 1.69; 10.7 | 1.60; 10.7 | 1.63; 10.6 |
| `lossy`, 4 x 2; 3 x 8 | as 0.2 | 4.51; 7.69 | 4.35; 7.60 | 4.30; 7.89 |
| `shallow`, 4 x 2; 3 x 8 | as 0.2 | 1.22; 1.73 | 1.19; 1.74 | 1.21; 1.71 |

So small messages gained, nothing became slower where packets are lost, and **every target for bulk on `clean` is missed**. Two things are slower than in 0.2.

- **Long streams on this processor lost a third of their speed:** 2.28 GB/s (2.24-2.88), where 0.2 has 3.48 (3.31-3.57). The cause is the removal of splicing,
  as [that commit against its parent](bulk.md#what-removing-it-cost) shows. The night at 3 x 8 was 9% slower too, with ranges that overlap. Over 34 rounds that loss is 5%, and the
  same commit is its cause.
- **The encrypted night takes 21 to 25% longer with ipsec-mb** than with our own cipher, in all three sessions. On an Intel processor with AVX-512 it took 2% longer:
  0.619 s (0.520-0.647) against 0.605 (0.586-0.668). [A prefetch](encryption.md#prefetching-the-source), added after this table, brought the loss on AMD to 16%.

On a busy Intel machine, with two runs each, LAMMPS had 0.99 of the best baseline's speed, GROMACS 0.93 and hpcc 0.49, and 0.2's plug-in had 0.93, 0.91 and 0.47.
The better figures once published for 0.2 left UCX out. Of hpcc's 2.56 s, 0.97 went away with `--mca btl self --mca osc pt2pt`, because Open MPI's `btl/ofi` sleeps
for a second when it closes. `sennit mpirun` keeps that component, since one-sided calls would otherwise need their target's help.

## A workload that nobody tuned on

It was written from the documents alone, debugged on the rivals, frozen, and then run once, at f7a77f1. It is a sharded, replicated object store over libfabric's tagged messages:
every rank is a shard and a client with 16 requests outstanding, 85% of them reads, with Zipf's popularity and values of 64 B to 1 MiB. Every byte is checked. The program is not
in this tree. The machine was an Intel one, with eight cores set aside. These are seconds, as medians of five seeds on `clean` and three elsewhere.

| | `clean`, 4 x 1 | `clean`, 4 x 2 | `lossy`, 4 x 2 | `shallow`, 4 x 2 |
|---|---|---|---|---|
| 0.3 | 0.243 (0.230-0.259) | 0.327 (0.317-0.429) | 0.193 (0.165-0.248) | 0.770 (0.698-0.797) |
| 0.2 | 0.250 (0.224-0.256) | 0.337 (0.327-0.433) | 0.179 (0.174-0.185) | 0.763 (0.716-0.798) |
| 0.1 | 0.268 (0.252-0.279) | 0.352 (0.331-0.411) | 0.164 (0.164-0.246) | 0.787 (0.738-0.803) |
| the best of `tcp;ofi_rxm` and `net`, each tuned | 0.559 (0.452-0.578) | 0.664 (0.571-0.831) | 0.284 (0.283-0.300) | 0.912 (0.830-0.992) |
| 0.3's speed against that | 2.30 | 2.03 | 1.47 | 1.19 |

So Sennit is well ahead there, and **the short paths gained nothing that could be measured.** Three seeds cannot tell whether `lossy` became slower.

## Where bulk loses

A timeline of every rank on Intel, at 4 x 2, gives these microseconds in a step for the rank that waits least:

| | the program | building packets | kernel, sending | kernel, receiving | verifying and placing | posting | waiting, and shared memory | step |
|---|---|---|---|---|---|---|---|---|
| the night | 241 | 76 | 293 | 183 | 128 | 48 | 93 | 1,060 |
| the all-to-all | 277 | 106 | 327 | 220 | 173 | 17 | 149 | 1,270 |
| `phases` | 1,002 | 22 | 93 | 43 | 38 | 15 | 182 | 1,395 |

In the all-to-all, building and placing take 279 µs, which is about what the step loses against libfabric's `net`. They are the two passes that TCP does not make:
each packet needs a header and a checksum, so payload cannot go between the kernel and the application's buffer in one piece. In `phases` the largest item is waiting.
We guess that it is P1, since a send waits for a receiver that is computing, but did not show it.

These were tried as switches that all ranks throw every ten steps ([the method](fewer-sends.md#measuring-one-per-cent)), in a build that was not kept. The figures
are the change in the mean step in per cent, with a standard error of 0.5 to 0.9. None was worth its code.

| | Intel: night | all-to-all | `phases` | AMD: night | at 3 x 8 | all-to-all |
|---|---|---|---|---|---|---|
| A post that is not held sends all bulk | +1.9 | +0.4 | +1.2 | | | |
| All bulk leaves before a long absence | +1.0 | 0.0 | +0.4 | | | |
| A post of 60 KB or more is never held | +10.3 | +0.2 | +1.1 | | | |
| One peer's bulk is finished before the next's | -0.2 | -1.1 | -0.1 | +0.2 | +0.2 | -1.0 |
| Four bursts are sent for each read | -0.3 | -0.1 | 0.0 | -0.8 | +1.6 | -1.0 |
| A read takes 3 bursts, not 8 | +0.1 | -1.3 | +0.4 | +0.2 | -1.0 | -1.0 |
| A read takes 1 burst | -1.4 | -2.0 | | +5.7 | +4.4 | -0.6 |
| The kernel gathers headers and payload, without staging | +4.4 | +5.4 | +2.0 | +3.1 | +1.7 | +5.7 |
| The destination is prefetched from inside the checksum's loop | -1.0 | +1.0 | | -0.6 | -1.0 | -2.6 |
| It is prefetched two pages ahead, into the second-level cache | -0.8 | -0.7 | | 0.0 | +0.7 | -1.0 |

In whole runs, `SENNIT_ATTACH=0` and an eager limit of 4 MB did nothing for the all-to-all either.

## One host

A small message is written into the ring from its post, with the delivery ACK of the message that it answers (6ea8796). The path is compiled as one piece, and a
stream takes its next ring lines back ahead of time (79eb57d). An ACK is not held for a reply from a peer that waits for the ACK alone, because that made the two
sides of an exchange take turns (5714a3b). A send and its receive now take 2,375 instructions, of which 160 are the benchmark's own. That is down from about 4,060,
and the target was 2,000. What is left is flat: the largest item is some 18 look-ups of a peer's state, at 11 instructions each.

Speeds for 8 bytes against the better of Open MPI's own shared memory and UCX, from `bench/run one-host-sweep`. The targets were 1 for the native ping-pong, 0.9 through
the plug-in, and for the plug-in's stream the speed of UCX.

| processor; a cache line takes | ping-pong | through the plug-in | stream | through the plug-in | the same against UCX |
|---|---|---|---|---|---|
| AMD; 233 ns | 1.02 | 0.89 | 0.79 | 0.61 | 0.78 |
| AMD; 220 ns | 0.96 | 0.92 | 0.81 | 0.68 | 0.96 |
| AMD; 237 ns* | 0.94 | 0.58 | 0.83 | 0.62 | 0.84 |
| Intel, busy; 53 ns | 1.38 | 0.91 | 0.99 | 0.65 | 0.80 |
| Intel, busy; 94 ns | 0.78 | 0.53 | 0.76 | 0.46 | 0.48 |

In one run of `bench/run one-host` on AMD, half a round trip took 0.427 µs (0.350-0.499), against 0.647 in 0.2 and 0.817 in 0.1. The rate of a stream did not improve:
6.4 million a second (6.4-8.0), against 7.2 and 7.5. On Intel, buffered sends make a stream through the plug-in a fifth slower than confirmed ones; why is not known.
A reader that prefetches the ring when it is behind made streams 4 to 15% slower natively, and other sizes for a slice or for a batch of ACKs changed nothing.
