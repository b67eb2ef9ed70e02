# One budget at the receiver, cut only by loss that looks like a queue

**The problem.** One rule must serve a 1 Gbit/s port with a 128 KB queue, where a full queue is 1 ms; a simulated 10 Gbit/s
port, where it is 100 µs; `wire`, where there is no queue but a burst takes 100 µs to cross the kernel; and 1% to 30% of
random loss on top of any of them. No fixed delay target fits the first three, and a delay target starves beside CUBIC.

**The choice.** Delay never cuts the budget. It only says what a loss means. A loss among delayed packets, or a long gap,
cuts it as TCP would; other loss cuts nothing. Without loss the budget rises to what the socket holds, so the noisy delays
of a busy machine cost nothing. [incast.md](incast.md) has the alternatives that were simulated. This page has what the
night on real kernels changed.

**Growth near the last overflow.** With an empty queue the budget grew by an eighth a round. In a lock-step job the queue
is empty at the start of every step, so it overflowed in nearly every step.

| `bench/run compare -n shallow --steps 100`, one run each | 4x2, s | drops | 8x3, s | drops |
|---|---|---|---|---|
| an eighth | 1.69 | 1.24% | 3.32 | 1.28% |
| a fiftieth near the last overflow (chosen) | 1.64 | 0.53% | 3.28 | 0.61% |
| and 0.2 packets a round when queued, not 0.5 | 1.63 | 0.42% | 3.33 | 0.40% |
| chosen, but grants first come first served | 1.77 | 0.55% | 3.25 | 0.56% |
| chosen, but grants twice as large | 1.73 | 0.56% | 3.28 | 0.68% |

The busiest ports need 1.44 s and 3.00 s. We kept 0.5, which is what shares a bottleneck evenly with TCP.

**`wire` is not lossless.** When 21 ranks send to one, the kernel drops packets that the switch's counters never see. A
budget of 4 MB took too many cuts of 0.7 to come down. Halving a large one, with the slower growth above, took the
99th-percentile step at 8 x 3 from 13.2 ms to 8.9, and repeats from 1.3% to 0.6%.

**False cuts.** On `lossy`, a burst's own passage through the kernel often looks like a queue, and two chance losses close
together then cut the budget: 2 cuts a step among 8 ranks. Asking for four losses where loss is light, and judging a gap by
its own length and not by all gaps of an arrival, brought that to 0.7. Their cost is now a few grants a step.
[Later](fewer-sends.md#kept) that was found to be 4% of the night, and the bar was raised again.

**The price.** The simulated incast of 1 MiB at 30% loss fell from 88% goodput to 81% over this group of changes. We did
not find which one did it.

**Easing on delay** (16eec3e, removed in 3dfe52e). On `shallow` a grant waits in its *sender's* full queue, so shorter queues should
keep other ports busier. Giving back a tenth of the budget a round once delays passed 300 µs took the night at 4 x 2 from
1.76 s to 1.60 and the drops from 0.52% to 0.06%. But beside CUBIC, Sennit kept only 27% of the port, and the simulated incast
fell to 89%. With a rule that stops easing when it does not drain the queue, the shares were 42% and 60%, and the gain was
gone: 1.63 s against 1.64, and 3.31 against 3.29 at 8 x 3, for nearly twice the grants. Drops were already under 1%.

**Replies to reads first,** in the sender's turns and in the receiver's grants, was meant to start the night's chain of ticket,
tile and image sooner. On a quiet machine it changed nothing (`shallow`: 1.77 s against 1.76, and 3.65 against 3.64), and nor
did reading fewer packets at a time or sending several bursts between reads. None was kept.

## Rare loss, and late packets

The estimate of random loss covered 1,024 packets, too few to tell one loss in a thousand from none, so at that rate every
loss in a queue cut the budget. It now covers about eight losses, and at most 32,768 packets.

Under reordering a sender waited for a late packet, but the receiver reported its coming lazily, up to 2 ms later. It now
does so promptly, and the wait allows for a busy peer. A first copy that came after its own repair counted as a mere
duplicate, so the worst lateness was never learned. And a suspicion of overflow outlived the gap that a late packet filled.

`bench/run compare -r 5 --steps 200`, 4 x 2, on a loaded machine: 1abfe0c, and then with these changes.

| | seconds | p99 step, ms | budget cuts | packets resent |
|---|---|---|---|---|
| `loss-0.1` | 0.479, 0.465 | 4.66, 3.98 | 124, **7** | 0.20%, 0.22% |
| `reorder` | 0.646, 0.638 | 5.67, 5.32 | 58, **6** | 1.18%, **0.64%** |
| `clean` | 0.195, 0.191 | 2.17, 2.05 | 0, 0 | 0, 0 |
| `lossy` | 0.506, 0.494 | 4.60, 4.50 | 62, 66 | 1.10%, 1.11% |
| `shallow` | 3.28, 3.29 | 39.3, 39.2 | 397, 389 | 0.58%, 0.63% |

The counts improved, but all ranges of time overlap. The price is that one overflow that is taken for chance is remembered for
longer: the simulated incast drops 0.2% and not 0.02%, and the simulated night of 8,000 1.4% and not 1.2%, in the same time.

## How near `shallow` can come to its link

The limit that the night reports is the time that each step's busiest port needs for its payload alone. To see how much of the
rest is ours, the simulator was given `shallow`'s shape: ports of 1 Gbit/s, adapters eight times as fast, and no cost for the CPU.
Figures are simulated, 40 steps, as the time over that limit.

| | 4 x 2 | 3 x 8 |
|---|---|---|
| a queue of 16 MB, so that nothing is dropped or waits for a grant | 1.103 | 1.100 |
| the real 128 KB | 1.169 | 1.147 |
| grants first come, first served | 1.153 | 1.155 |
| no pre-granted credit; half of it | 1.161; 1.146 | 1.142; 1.143 |
| growth of a fiftieth without a queue; of 0.1 packets with one | 1.155; 1.160 | 1.148; 1.151 |
| reduction to 0.85 | 1.143 | 1.160 |
| reads and writes before messages | 1.159 | 1.154 |
| **no grant under 8 packets unless it is a whole share** | 1.160 | 1.134 |

So a tenth is lost with no congestion control at all: to headers, to the computing and the all-reduce, and to the chain of ticket,
tile and image, whose last link cannot start until the others end. Congestion control costs another 4 to 6%, and no single choice
in it accounts for more than the 1% by which seeds differ. The last row was kept because it also sends 8% fewer packets at 3 x 8, and
raised the goodput of most simulated incasts by 1 to 4 points.
