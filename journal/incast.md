# Incast: what the simulator changed in grants and congestion

All figures here are simulated: 10 Gbit/s, a 50 µs round trip, 128 KB queues. *Machine* is
`sennit sim incast --senders 7992 --receivers 8 --per-host 8`; *one* is `sennit sim incast`, 999 senders to one process.
Goodput is in percent of what the link can carry, and drops in percent of the senders' packets.

The first version of the grants already won *one* (97% goodput, 0.3% drops). It missed three targets.

## 21% drops on a machine: the gauge was blind

*Machine* with 256 KB messages filled the link, but dropped 21% of all packets. The obvious guess was a trap that we had
foreseen: eight processes grant eight budgets. That was wrong. The budgets were never cut, because a loss counts
only if the packets around it met a queue, and none seemed to. The gauge compared each packet's one-way transit with
that peer's shortest, and let the shortest rise by 122 ppm to allow for clock drift. After 10 s of quiet that is 1.2 ms,
ten times the whole queue. So each sender's first packet, which had stood in the full queue, became its baseline.

The options were:

- *Round trips instead of one-way delay.* They need no second clock, but they include our own adapter's queue. In a job
  where everyone sends at once that would throttle what comes in because of what goes out. Not built.
- *No allowance for drift.* Right in a simulator with perfect clocks, and wrong anywhere else. To keep ourselves honest,
  simulated machines got clocks that drift by up to 50 ppm first.
- *Both* (138fa12). After a quiet time the gauge assumes the worst, and each round trip bounds the error: a packet cannot
  have waited longer than its round trip exceeds the least. It costs no more state. **Drops fell from 21% to 1.8%.**

At first contact the least round trip is itself measured in the full queue (*one*, 64 KB, `--first-contact`: 18% drops).
In a crowd a new session now starts from the least that the endpoint has seen on any path: 3.9% (749ce43). Seeding the
round trip alone, and not the transit too, had left it at 17%.

With 64 KB messages *machine* still dropped 4.6%, mostly requests. 7,992 of them overflow the queue once, which nobody
can prevent (1.9%); but a new link probed after about 130 µs, into the same queue, and then again. The first probe now
waits 5 ms unless the sender has seen loss lately: 2.4%. Growing the budget four times more slowly while 32 or more
senders wait made it 1.8%. The price is that a crowd takes about half of a Reno flow's share against TCP (by the
square-root law; not measured).

## 50% goodput at 30% random loss: two causes

With a third of all packets missing, every queued moment has a gap, so the budget was cut whenever a queue formed at
all. `OverflowDetector` learns the loss rate of packets that met no queue, and sums the evidence that queued ones fare
worse. Its first version gave 54%, with a cut every 600 packets: it counted repairs as arrivals, though a lost repair makes no
new gap, and repairs travel when the queue is empty, so the calm rate came out low. Counting only first copies: 65%.

The rest was lumpiness. Two senders could hold the whole budget, and a sender that is repairing its last losses sends
almost nothing. Smaller shares in a crowd even that out, and cost more grants:

| largest share | *one*, 1 MiB, 30% loss | *one*, 64 KB, 30% loss | *machine*, 64 KB, no loss |
|---|---|---|---|
| 1/2 of the budget | 65 | 73 | 96.3 |
| 1/4 | 81 | 80 | 94.7 |
| 1/8 | 88 | 84 | 92.4 |
| 1/16 | 91 | 84 | 91.0 |
| **1/8, but at least 8 packets** | 88 | 72 to 85 | 95.9 |

With 64 KB the unluckiest sender sets the time. In the worst of 12 seeds (57%) one grant was lost eleven times in a row,
and the waits between its repeats had grown to 17 ms. Where over 10% is lost at random, only one such wait in four is
now lengthened; 30 seeds then gave 76% to 85% (b8ddd7e; `--loss 30 --network-seed N`).

The real night did not change: 4 hosts of 2, five rounds on a loaded machine, after against before: `wire` 0.278 s
against 0.265, `lossy` 0.305 against 0.303, `shallow` 1.74 against 1.87, with overlapping ranges.

## Grants, delay-based windows, or both

459c94a has three rivals, chosen by `TRIAL=window|both|delay`. The window is in the manner of Swift: a target of 110 µs,
halved on loss, below one packet by pacing. It had one attempt and no tuning, so take its figures as a floor.

| goodput / drops | grants | window alone | both | grants, cut on delay too |
|---|---|---|---|---|
| *one*, 64 KB | 96 / 0.0 | 59 / 23 | 96 / 0.3 | 78 / 0.0 |
| *one*, 4 KB, times the ideal | 1.15 | 2.98 | 1.17 | 2.92 |
| *machine*, 64 KB | 96 / 1.8 | 29 / 35 | 90 / 1.4 | 95 / 1.5 |
| *one*, 256 KB, 30% loss | 88 / 1.6 | 4 / 3.4 | 33 / 0.0 | 85 / 0.5 |
| 256 senders, 64 receivers, one trunk | 85 / 34 | **92 / 0.8** | 84 / 0.3 | 91 / 33 |
| night, 64 ranks, 20 steps, ms | 186 | 1,517 | 1,326 | **174** |
| the same at 1% loss | 195 | 3,972 | 2,023 | **187** |

A window must find the crowd's size by losing packets, and a short message is over before it has. In the night it reads
the sender's own adapter queue as congestion. Grants stay. The window does win where we had expected it to:
with many receivers behind one trunk, whose smallest budgets (6 packets each) add up to more than the queue. Grants keep
that link full but drop a third of all packets, which is hard on whoever shares it. A smallest budget of 2 packets
halved that with 64 receivers and moved goodput by -2 to +7 points, but the real night was too noisy to show it harmless; the real cure is a budget below one packet, and is not built.

Cutting on delay makes the simulated night 4 to 7% faster, but loses the plain incast, and would yield to any TCP flow
that fills the queue. It was not tried on a real network.

## A budget for each process, or for each machine

The best that a shared budget could do was imitated by capping each of the eight at an eighth of what the path holds
(*machine*, 64 KB, `--socket 24k`): 94.9% goodput and 1.5% drops, against 95.9% and 1.8% for eight budgets that know
nothing of each other. Most of what is left is the first wave of requests, which no budget controls. That does not pay
for state shared between processes that may die or pause while they hold part of it. Each process keeps its own.

## First contact again: a queue that was never seen empty

*Machine* with 1 MiB and `--first-contact` drops 59%. A trace of the receivers showed why: some measure their least round trip as
105 to 145 µs, where the path's is 50, because the queue is full from their first packet on. They then see no queue, learn the
overflow as a random loss of 60%, and keep it full. **That is not mended.** These were tried:

| | result | |
|---|---|---|
| Hellos count towards the least round trip | *machine*, 256 KB: 45% drops became 14%, but by the luck of one early hello; 1 MiB is unchanged | kept |
| In a crowd, a sender without a round trip is presumed to have met the queue, for the overflow detector | *one*, 64 KB: 6.3% became 1.9% | kept |
| and for the budget's growth too | 0.4%, but a slow receiver's gather took about 15% longer | removed in 4f3d9b1 |
| Every session in a crowd takes the endpoint's least round trip | 60% became 56% (2,000 senders) | no |
| When over 40% seems lost at random, grant next to nothing for 512 packets | 55% became 6 to 9% (2,000 senders, 400 KB), but true loss of 30% sets it off too: goodput 78% became 59% | no |
| The same from 50%, with the estimate's memory full | 18 to 36% | no |
| The same from 40%, only if no round trip was ever measured outside a crowd | 47 to 51%: it seldom applied | no |

A budget below one packet, for many receivers behind one trunk, is still not built.

## First contact, mended by draining in step

*Machine* at first contact (`--senders 2000 --size 400K`) still dropped 58%. The receivers measured a minimum RTT of 105 µs where
the path's is 50 and a full queue's 155, so the queue stayed just under the 50 µs that count as one. Three designs were built.

| simulated, goodput / drops in percent | *machine*, 400 KB, first contact | *one*, 256 KB, 30% loss | *one*, 64 KB, 30% loss |
|---|---|---|---|
| before | 84 / 58 | 80 / 1.2 | 78 / 1.6 |
| Believe heavy loss only as far as the minimum window sees it too (a5e8666) | 93 to 95 / 28 to 43 | 65 to 71 / 1.2 | 45 / 0.7 |
| Learn random loss only from packets below half of the mean delay (1a6947a) | 95 / 21 | 53 to 58 / 0.3 | 54 / 1.2 |
| **Drain at instants that all processes of the machine share** (9543c3a) | 96 / 2.8 to 4.0 | 80 / 1.2 | 75 / 1.6 |

The first failed for a reason that BBR's authors knew. A receiver at its minimum window still loses packets while the other seven
keep the port full, so it "confirms" the loss as random and grows again. The drains must coincide. BBR's flows synchronise through
the RTT samples themselves; ours are on one machine, and simply start at multiples of a power of two on its clock. That needs no
shared state, and a process that is dead or paused takes part by sending no grants.

The second was meant to need no mode at all. But a packet that follows a gap has waited behind the lost ones, so the least delayed
packets see too little of a truly random loss, and the rest then look like overflow.

When the minimum RTT falls, the classifier forgets what it had learned, or it would go on excusing 40% of loss for good. The
allowances that delay had been given for slow machines were removed in the same change, and no scenario missed them.

## ECN

A mark reduces the window as a confirmed overflow does, once for each window. DCTCP's proportional response was not built: beside
TCP behind a classic AQM it would take more than its share, and a library cannot know which kind of switch marks. Simulated, with
marks from 40 KB of a 128 KB queue (`--ecn 40K`):

| | without marks | with |
|---|---|---|
| *machine*, 1,000 x 128 KB: goodput / drops | 96.2 / 0.46 | 94.5 / 0.12 |
| 64 senders, 8 receivers behind a trunk | 95.8 / 2.2 | 92.7 / 0.7 |
| night of 64 ranks, 20 steps: ms / drops | 179 / 2.1 | 186 / 0.3 |

So marks cost us 2 to 4% of speed, and spare whoever shares the queue most of its drops. The network's owner has asked for that
by marking.
