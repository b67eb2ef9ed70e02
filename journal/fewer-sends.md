# On a clean network, the count of sends sets the step

**The problem.** On `clean` the night was only level with `tcp;ofi_rxm` at 8 hosts x 3. We blamed the receiver's two copies and
its checksum. A timeline of every rank, from the cycle counter, said otherwise. Medians for a rank in a step without a gather, in µs:

| | step | sends (under 1,400 B) | in the kernel, sending | in the kernel, receiving | checking and placing | idle: any rank; the last to finish |
|---|---|---|---|---|---|---|
| Intel, busy, 4 x 2 | 923 | 29 (12) | 227 | 100 | 86 | 99; 59 |
| Intel, busy, 8 x 3 | 1,246 | 55 (29) | 327 | 139 | 78 | 258; 45 |
| AMD, idle, 4 x 2 | 1,267 | 29 (12) | 407 | 122 | 107 | 100; 13 |
| AMD, idle, 8 x 3 | 2,115 | 55 (29) | 784 | 223 | 170 | 149; 1 |

The rank that ends a step is hardly ever idle, so the order of its work matters little. All that a receiver does in user space is
under a tenth of the step. Sending is a quarter to a third, and even a small send costs 4 to 10 µs. The copies rule only the
gather, which at 8 x 3 takes three or four steps' time and is the 99th percentile.

## Measuring one per cent

Whole runs of one build differ by 5% either way on an idle machine, with the cores that ranks happen to get. The first fourteen
trials, five runs each, told us nothing. So a scratch build made each idea a switch, and all ranks threw the switches together every
10 steps of one run, in shuffled order. Comparing the mean steps of 3 or 4 such runs gives a standard error of about 0.5% on `clean`
and 1 to 2% on `lossy`. It cannot judge what has a long memory, such as the budget. That build was not kept. The tables below are
from it, on idle AMD machines without AVX-512, and give the change in the night's time at 4 x 2 and then 8 x 3.

## Kept

| | `clean` | `lossy` |
|---|---|---|
| The first posts of an exchange wait for the rest (77596a2) | -4.9%; -5.0% | |
| The same, and the time of our own sends no longer counts as the caller's absence | -4.7%; -5.2% | -7%; -4.8% |
| Receipts may wait for 400 µs after bulk, not 100 (54823f2) | -0.2%; -0.7% | |
| Small arrivals are read on, up to 128 KB, before any is answered (e5dabd7) | none | -1.2%; -4.4% |

The -7% flatters: every other switch in that run also came out 2 to 5% worse than its reference.

**The habit.** Only bulk used to start a wait ([coalescing.md](coalescing.md#the-earlier-design-three-predictors)), so the notes and halo corners that open a step each left
alone, to peers that got more a moment later. A rank's two fetch-and-adds left apart too, which doubled the work of the counter's
owner. `ExchangeHabit` learns whether the caller computes, posts a run with bulk in it, and waits at once. If it has done so twice, its
next run waits from the first post. Sends fell from 55 to 48 a step at 8 x 3, and from 29 to 25 at 4 x 2. A post that follows no computing
still leaves at once. A caller that breaks the habit has that post held until it is back or the progress thread comes, and loses the bet as before.

**False cuts again** (28cc98f). On `lossy`, forcing the largest budget gained 4% at 4 x 2, and 13% in the gather. Nearly all cuts came from
four single losses close together. The detector had put the path's loss at 0.4 to 1.0%, not 1%, probably because the short arrival after a
gap more often counts as queued. Raising the evidence that light loss needs from 9 to 14 halved the cuts (155 to 73 in 200 steps, one run) and the
grants. The price, simulated: an incast of 999 at 1% loss drops 0.37% of its packets at the switch, not 0.10%, for a goodput of 95.4%, not 95.7%.
At 5% loss the goodput rose from 93.4% to 95.4%. A memory of 4,096 packets did no better.

## All together

Whole runs in shuffled turns on an idle AMD machine, from `e705e03` to these changes and the others of that hour. Seconds, with the
99th-percentile step in ms. The same cases run as `bench/run compare -s 4x2 8x3 -c sennit:build=OLD sennit rivals`.

| | before | after | best rival |
|---|---|---|---|
| `clean`, 4 x 2 (7 runs of 500 steps) | 0.629 (0.619-0.713); 2.2 | 0.611 (0.591-0.688); 2.0 | 0.758 (0.690-0.804); 2.4 |
| `clean`, 8 x 3 | 1.28 (1.22-1.39); 6.7 | 1.19 (1.15-1.31); 6.7 | 1.29 (1.26-1.36); **5.8** |
| `wire`, 4 x 2 (5 of 300) | 0.741 (0.725-0.768); 4.3 | 0.724 (0.695-0.741); 4.3 | |
| `wire`, 8 x 3 | 1.56 (1.51-1.63); 11.2 | 1.51 (1.44-1.53); 11.1 | |
| `lossy`, 4 x 2 (5 of 300) | 0.908 (0.890-0.930); 5.9 | 0.875 (0.815-0.918); 5.1 | |
| `lossy`, 8 x 3 | 2.24 (2.10-2.29); 18.0 | 1.95 (1.89-2.02); 14.8 | |
| `shallow`, 4 x 2 (3 of 100) | 1.62 (1.62-1.62) | 1.65 (1.62-1.66) | |
| `shallow`, 8 x 3 | 3.49 (3.48-3.54) | 3.46 (3.44-3.48) | |
| all-to-all, `clean`, 4 x 2 (5 of 200) | 0.289 (0.259-0.300) | 0.287 (0.266-0.295) | |
| chains, the same | 0.186 (0.180-0.209) | 0.192 (0.183-0.197) | |
| 6 MB steps (5, and later 7, of 100) | 0.819 (0.806-0.900), 0.835 (0.811-0.933) | 0.856 (0.749-0.921), 0.828 (0.756-0.902) | |
| 208 KB socket buffers (7 of 300) | 0.477 (0.457-0.535) | 0.452 (0.439-0.500) | |
| through libfabric, `clean`, 4 x 2 (5 of 500) | 0.611 (0.608-0.739) | 0.621 (0.611-0.644) | |
| the same, 8 x 3 | 1.38 (1.34-1.50) | 1.36 (1.23-1.45) | |

Only on `lossy` at 8 x 3 do the ranges part. Through libfabric the sends fell just as far, though those runs show no gain. In three rounds of
`bench/run two-hosts`, 4 KiB messages on `clean` fell from 0.630 (0.498-0.638) to 0.504 (0.470-0.520) million a second, and on `lossy` three
streams and 8-byte latency were 8 to 11% worse. Six rounds on the Intel machine, with the last three changes switched singly, showed no
effect on 4 KiB messages or lossy writes. There the 4 KiB rate of the old build and the new is either 0.56 or 0.85, from run to run.
We did not repeat the latency.

## A thread that only sends

If sending is a third of the step, another core could do it (674e5a8, a tidied form of the trial; removed in b9e9243). At 4 x 2:

| | `clean` | `lossy` | all-to-all |
|---|---|---|---|
| it sends everything, and spins for 300 µs | **-15%** | +22% | 0% |
| the caller sends lone small packets | -8% | +24% | 0% |
| the same, spinning for 30 µs | -4% | +36% | -1% |

It takes a second core for each rank, and in one run on a loaded machine the night took nearly three times as long. We did not find why it
loses under loss; probes may be timed from before the packets leave. The `direct` provider, whose thread also receives, is 27% slower
than `udp` on `clean`.

## No gain

Each was within its error, or about 1.5%, of nothing, unless a figure is given.

- **Order:** requests and replies to the front of the bulk queue, or of a link's lanes; finishing one link before the next; small messages
  after bulk; no bulk just before returning to the caller. On `shallow`, granting replies to reads first gave 2 to 3% simulated and 1% real.
- **More company:** one side of each pair sending last, so that its receipts ride (most already do); holding a receipt while the peer has more on its way;
  holding a write's answer or a pull; lazy acknowledgements after 10 ms. Holding receipts for 2 ms gave 0.5%, and would make a small message to a busy server wait as long.
- **Copies:** `prefetchw`, or fetching the next packet early. `rep movsb` made the gather 5 to 17% slower. Reading 2 bursts at a time and not 8 cost 5%.
- **Neighbours on a core:** resting sooner or longer, never offering the core, a progress thread that looks every 10 ms; a socket of its own for sending.
- **Loss:** probing all tails once idle; less urgent word of gaps; leaving room for repairs in a burst. Shorter probe timers cost 2 to 5% at 8 x 3.
- **`shallow`, simulated:** other shares and quanta, and a spare budget that lasts only while the queue is empty. A queue four times as deep gains nothing either,
  and an endless one 7%. So little of what we lose against line rate is the budget's doing.

**Not built.** Scattering a burst straight into its receive would save one copy, at a guess 3% of the step, and needs a peek and 88 pieces for each burst.
Splicing staging pages into the socket would save the kernel's copy, but nothing says when they are free again. Those, and one checksum for a burst, are
what is left for the gather, the all-to-all and long streams, where TCP still wins or draws.

## Small sends, counted again

These are a rank's sends in a step, at 4 x 2 or for MPI at 4 x 1, by [the method of takeover.md](takeover.md#what-the-thread-costs-a-busy-rank).

| | bursts | small data and requests | delivery ACKs: on leaving; while waiting | lone ACKs | grants |
|---|---|---|---|---|---|
| the night | 15.4 | 5.8 | 3.0; 3.4 | 0.2 | 0 |
| the all-to-all | 16.2 | 2.7 | 2.4; 2.1 | 0.3 | 0.1 |
| `phases` | 4.7 | 5.1 | 4.2; 3.3 | 0.5 | 0 |
| the night at 1% loss | 15.9 | 6.2 | 4.6; 3.0 | 8.4 | 4.1 |
| the solver | 0 | 6.1 | 0; 1.8 | 0 | 0 |
| LAMMPS | 8.0 | 0.6 | 0.3; 3.7 | 0 | 0 |

So without loss, lone ACKs and grants cost about 5 µs in a step of 2,200, and delivery ACKs 25 to 40 of a rank that has something else to do. **No way to send fewer has paid.**

| gain in per cent, ± 1 to 2 | night | all-to-all | `phases` | 1% loss | solver | LAMMPS | GROMACS |
|---|---|---|---|---|---|---|---|
| a caller that leaves always holds its ACKs | +1.4 | +3.1 | -18.9 | -0.3 | -2.2 | +4.1 | -7.9 |
| twice the patience in coalescing | +0.1 | +0.5 | -0.3 | -1.1 | -0.8 | +1.4 | +0.3 |
| an urgent ACK takes its session's burst along | -0.4 | +2.2 | -0.5 | -0.5 | -0.5 | +1.0 | +0.5 |
| a post of 48 KB is never held | -11.7 | +1.7 | +0.2 | -7.0 | -1.9 | +0.8 | -0.3 |
| buffered sends, which give up P1 | -4.1 | -1.6 | -3.6 | -3.0 | +18.6 | +8.4 | -3.7 |
| bulk is sent before a long absence (kept) | -1.4 | +1.3 | +1.5 | -0.9 | -0.6 | +0.4 | +0.1 |

The last gained the stencil 6.0 ± 1.5 in one run on an Intel machine, probably because halos used to lie queued while it computed.
In a profile of the all-to-all at 4 x 1 there, a rank spent 106 µs of a step on passes that TCP does not make: 81 on the two checksums with the sender's copy, and 25 on placing. The busiest receiver has three times the mean's bytes.
