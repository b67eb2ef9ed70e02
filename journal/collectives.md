# Collectives

The first thing that a cluster program needs beyond send and receive is an all-reduce, and Sennit had only a barrier and an
all-gather for set-up. [docs/collectives.md](../docs/collectives.md) describes what replaced them. Times below are
microseconds for one call, from `bench/run collectives` on an idle 32-core AMD machine. There a UDP send costs its caller about
17 µs, which decides most of what follows. Runs of one configuration differ by up to 20%, so small differences mean nothing.

## Ranks that disagree

MPI picks an algorithm by the call and its size. Ranks that disagree then wait for different peers, and no message ever
meets a receive that could find it wrong. Three ways out were considered; only the last was built.

| option | cost | why not |
|---|---|---|
| Compare signatures once a call has stalled for a while | none while all is well | Two ranks that both take themselves for the root of a broadcast never stall. It needs a clock, and a history of calls. |
| Compare them in the background, and let a broadcast's root return at once | the same messages, off the critical path | The root learns of the error one call late, or never. |
| **Every call includes one exchange over a fixed tree** | a broadcast takes as long as a barrier | |

Small data rides in the exchange, so a barrier, all-reduce or all-gather pays nothing for the check. The price is paid by
small broadcasts in a run, which MPI pipelines: at 4 x 2, 512 bytes take 31 against MPI's 17. We kept the guarantee. It
also bounds how far ranks can drift apart, which is why eight bits of sequence number suffice and no queue of unexpected
messages can grow.

A failed group stays failed. Failing only the one call looks friendlier, but if the cause was a rank that skipped a call,
every later call would be matched with the wrong one, and those of equal signature would succeed with nonsense.

## One hierarchy, and no ring

The plan was trees for small data and rings for large. A ring over 1,000 machines has 2,000 steps, each of which can lose a
packet, and its order of summation differs from segment to segment. A tree whose inner nodes are served by another rank for
each segment moves the same bytes over each link in a few hops, uses all cores of a machine, works for uneven machines
without special cases, and keeps one order of summation for every size. So there is no ring.

The algorithms are coroutines and not precomputed schedules, as in LibNBC. Forwarding uneven all-to-all blocks needs sizes
that are only known on the way, and a schedule for 1 GiB would have 100,000 entries.

## What measuring changed

**Gateways.** At first one rank of each machine sent to all other machines, one packet after another. Letting the ranks
beside it send at the same time adds two hops through shared memory, and still wins:

| all-reduce of 8 bytes, `clean` | one sender | gateways | Open MPI |
|---|---|---|---|
| 4 x 2 | 51 | 35-40 | 42 |
| 3 x 8 | 53 | 34-37 | 64 |
| 8 x 3 (one sender: a star) | 112 | 70 | 98 |

**Segments.** The first guess was one segment for each rank, of at least 16 KiB. For 64 KiB, 4 x 2 was fastest with 32 KiB
(182, against 212 with 16 KiB, 266 with 8 KiB and 295 uncut) and 3 x 8 with 8 to 16 KiB (255, against 349 and 482). In both
that is one segment for each rank of a *machine*, which became the rule. At 16 MB, segments from 64 KiB to 1 MiB, and 32 or 64
lanes, were within the noise of each other.

**The limit of the exchange** was 8 KiB at first. At 3 x 8 an all-reduce took 81 at 8 KiB and 228 at 16 KiB, so the limit
went to the largest inject, where it takes 112.

**Buffered sends.** A send that waits for its delivery ACK makes the receiver pay for a packet with nothing else in it.
Copying messages of up to 64 KiB took a 64 KiB broadcast at 3 x 8 from 159 to 131, and an all-reduce from 258 to 227. It
made the all-to-all of 64 KiB blocks slower, 3,405 against 2,862, since that copies 1 MiB a call. So a call copies only so
much. A buffered send can fail after its call has returned, while its receiver has not yet posted a receive and so never
notices. That is why the runtime looks once a second while any is outstanding, and keeps the last few groups after their
removal.

**Bundling in the all-to-all**, at 3 x 8: 167 against 290 directly for blocks of 512 bytes, 255 against 296 at 1 KiB, and 792
against 410 at 4 KiB. The boundary is 2 KiB.

**No gain:** starting the data before the exchange and not after it.

**A rank that talked to 1,149 others.** The simulator showed this at 8,000 ranks. In a reduce-scatter of 8-byte blocks, one
segment had 1,024 owners. Segments now have at most 128, on average.

## Against Open MPI

`bench/run collectives --seconds 0.08` at 8e06a00, against Open MPI's own collectives over tuned TCP. Each cell gives the medians
of Sennit and Open MPI and their ratio, over five runs on `clean` and three on `lossy`. The all-to-all's 64 KB is for each
pair, and its 16 MB for each rank. The aim was 1.0 on `clean` and 2.0 on `lossy`; misses are in bold.

| | `clean`, 4 x 2 | `clean`, 3 x 8 | `lossy`, 4 x 2 | `lossy`, 3 x 8 |
|---|---|---|---|---|
| barrier | 38 / 41, 1.08 | 33 / 70, 2.13 | 59 / 155, 2.65 | 50 |
| all-reduce 8 B | 39 / 38, **0.97** | 30 / 47, 1.56 | 61 / 117, **1.92** | 48 |
| all-reduce 64 KB | 179 / 206, 1.15 | 207 / 380, 1.84 | 427 / 778, **1.82** | 332 |
| all-reduce 16 MB | 25,249 / 28,652, 1.13 | 42,627 / 56,484, 1.33 | 42,665 / 98,939, 2.32 | 44,916 |
| broadcast 8 B | 39 / 29, **0.75** | 31 / 40, 1.33 | 59 / 465, 7.85 | 50 |
| broadcast 64 KB | 135 / 119, **0.88** | 135 / 154, 1.14 | 288 / 1,339, 4.65 | 200 |
| broadcast 16 MB | 10,522 / 16,432, 1.56 | 18,890 / 29,563, 1.57 | 24,545 / 132,671, 5.41 | 20,299 |
| all-to-all 8 B | 34 / 85, 2.53 | 54 / 83, 1.54 | 64 / 405, 6.35 | 69 |
| all-to-all 64 KB | 515 / 376, **0.73** | 2,403 / 2,113, **0.88** | 1,484 / 4,474, 3.02 | 9,658 |
| all-to-all 16 MB | 12,908 / 10,878, **0.84** | 23,300 / 27,599, 1.18 | 40,486 / 180,614, 4.46 | 88,636 |

The last column has no ratios, because none of Open MPI's three runs finished within the 25 s that they were given, while
Sennit's did. In one run on a busy machine its ratios were from 1.8 to 53, which is only a hint.

The broadcasts lose what the exchange costs. The large all-to-all sends the same messages as Open MPI's, so we take its gap
to be the cost of a message in the transports, though no profile has shown that. Sending to only four peers at a time was
about 18% faster at 64 KB in both shapes, but the plain version varied by more than that from run to run, and so it was not
kept. Windows of two, and exchanges in pairs, were no better.

On one machine small collectives were far behind: a barrier of 8 ranks took 6.7 against 1.6, and a 64 KB all-to-all 222
against 124. That was measured before shared memory was made faster. All ranks of a machine report to one, which handles 14
messages in turn; a flag in a shared segment would avoid that, but the public interface has none.

## Checks

- Between real processes over UDP at 5% loss, on uneven machines, `tests/programs/collectives_rank reference` compared every
  byte of every collective: each number of ranks from 1 to 65 at 0 to 300,000 bytes, 65 ranks at 16 MiB, and 5 ranks at 1 GiB.
- Simulated: `sennit sim collectives --ranks 8000 --size 128K --loss 5 --threads 4` got nothing wrong with two seeds. In the
  second, no rank talked to more than 283 others. It needs 18 GB.
- In that second run the reduce-scatter of 8-byte blocks took 338 simulated ms, where the first, with 8 larger segments, took
  13. The seed and the transport had changed too, and the cause was not looked for. Reducing to one rank and scattering down
  the tree would probably serve such small blocks better.
- `tests/job/collectives/faults_test.cpp` pauses ranks beyond the deadline amid calls. 6,000 seeds (`COLLECTIVES_SEEDS=6000`) gave
  no hang and no wrong result.
