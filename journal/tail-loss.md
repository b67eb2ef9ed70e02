# Finding a lost tail without pestering a busy peer

**The problem.** A step of the night ends hundreds of transmissions, and at 1% loss some of those last packets are lost in
every step. Nothing follows to reveal them. Kernel TCP waits a millisecond or more, which is most of why it takes several
times as long on `lossy` as on `wire`.

**The choice.** A timeout sends one small probe. It travels behind the data, so it can come early without ever causing a
needless repair. Prompt acknowledgements and early probes cost packets, so they are used only for 32,768 packets after a
loss was seen. That is long enough to stay on at 0.01% loss; the number is reasoned, not measured.

**Then the probes were the problem.** Timed by the network's round trip alone, they went to peers that were merely busy, and
most of all to the slowest rank: 20 probes for each rank and step at 8 hosts x 3, and more duplicates than losses.

| `bench/run compare -s 8x3 --steps 200`, 3 runs | wire, s | probes | lossy, s | probes |
|---|---|---|---|---|
| round trip alone | 0.84 | 82,000 | 1.03 | 92,000 |
| plus the time that peers have taken to answer | 0.85 | 36,000 | 1.05 | 41,000 |
| plus twice that | 0.79 | 13,000 | 1.05 | 18,000 |

The times are within the noise of a loaded machine, about 5%; the packets are not. We allowed one and a half times, until the
allowance below replaced it.

**Sending small packets twice** (4fbc14c, removed in ce0476d). A second copy in the same offloaded send costs about 1 µs and
makes a lost receipt a hundred times rarer, so timers could be 600 µs slacker. On `lossy`, medians of 5: 0.411 s against
0.342 at 4 x 2, and 0.699 against 0.725 at 8 x 3, with overlapping ranges. Doubling every lone packet gave 0.363 and 0.740.
It gained nothing, because a step waits for its slowest rank's CPU far more often than for a lost receipt. For the same
reason we did not build parity packets: at 10% loss the night already takes only 1.6 times its lossless time.

**Backing off faster** after the first probe changed nothing on `lossy`, since nearly all probes are first ones, and cost
the simulated incast at 30% loss 4 points of goodput. It was dropped.

## One allowance, learned from late answers and real losses

**The problem.** On real machines 97 to 99% of all retransmissions were of packets that had arrived, and 178,000 hellos were repeated in 12 steps. Four
estimates said how long an answer might take: the typical hold, a percentile of late answers, the handshake's time, and a delay for retransmissions.
But one real loss capped them at 20 ms for the next 32,768 packets, which is a whole run for most ranks, and each started from nothing.

**The principle.** A timeout cannot tell lateness from loss, but the endpoint learns afterwards which it was. So one allowance serves all its timers. An
answer that comes later than allowed raises it, and each real loss lowers it by a quarter. Needless timeouts thus stay in proportion to real losses. Without loss
it jumps to the lateness seen, and decays by 1/256 with each answer; amid loss it at most doubles. A late peer reads a packet and its probe together and
echoes only the probe, so such an answer is timed from the first packet. A timer that is due looks at the allowance again before it fires.

**The start.** Most repeated hellos were in the first step, when a rank's 35 timers all fired before any answer could teach it anything. So, until a loss is seen,
two things count as evidence: how long packets waited for this endpoint itself, and a first packet that is still unanswered. The second took the path
trials of `OverloadedNetwork.CausesHardlyAnyPathProbes` from 175 to about 4. A large first timeout, as QUIC has, was not built: on a lossy network every job would pay it.

**Real processes.** 8 netlab hosts on `wire`, each pinned to one core with 32 ranks, `bench/machine ... sennit night --steps 12`, three runs each in turns.
The last row also has [introductions](first-contact.md); the two were not measured apart. Each run sends 1.6 million packets.

| | wall, s | hellos repeated | duplicates | path trials | probes |
|---|---|---|---|---|---|
| 029b97a | 5.8, 5.8, 6.3 | 6,300-8,100 | 1,300-1,500 | 6,600-7,200 | 9,600-10,000 |
| 59bb091, just before | 5.5, 5.7, 6.4 | 5,400-6,100 | 1,600-1,800 | 0 | 6,800-7,500 |
| d0d0117 | 3.9, 4.0, 4.1 | 150-270 | 0-72 | 0-2 | 1,000-1,300 |

Three more runs of the last, in turns with the first, took 3.4 to 3.7 s.

**Where loss is real.** `bench/run compare -s 4x2 -r 5 --steps 200`, 59bb091 against d0d0117: `lossy` took 0.974 s (0.90-1.15) and 0.968 (0.90-1.04).
`shallow` took 3.59 s (3.56-3.64) and 3.68 (3.55-3.88), with half as many probes but 0.59% of packets dropped against 0.43%. A second series, on a loaded machine, gave
4.02 and 4.22. So `shallow` seems 2 to 5% slower, and the cause is not known. Our guess, that congestion control took a small allowance for a wait for cores, was wrong:
leaving the first 5 ms out of that gave 4.20.

**Losses that went uncounted.** In fault seed 1000032041635, with 30% loss and no reorder buffer, the allowance stood at 220 ms on machines that were never late. A loss was counted
only if no earlier one still waited for its retransmission, and there always was one. Now a lost retransmission counts too, and the allowance there is about 1 ms. Simulated, with that seed's
plan and workload under 200 different sequences of losses, all 200 runs overran the limit of 60 s before, and 20 after. Acknowledging at once a packet that finds no room left 10. A receiver that keeps nothing beyond a gap gets about one packet in 20 ms on
that network, so what is left is slowness and not a stall. Not timing the echo in a peer's own probe, which stands in for a lost ACK, brought the 20 to none. It was left out: with it
`Incast.RandomLossIsNotTakenForCongestion` failed, when one grant was lost 13 times in a row. With other network seeds that befalls about one run in a hundred, with or without it.

**The price.** On machines that are late by hundreds of milliseconds, a lost last packet is found that late too. Simulated with 1% loss and waits of up to
1 ms for a core, the night took 3% longer.

## Parity packets, built and removed

The last commit that has it is 9735ddb. "Remove parity packets, which gained nothing between real processes" (1b5579e) took it out; the last section says why.

**The problem.** At 1% loss the night took 1.2 to 1.3 times as long as without loss. A step of 8 ranks loses 46 packets, and each costs a
prompt ACK, a retransmission and its ACK. The simulator suggested that a parity packet would bring this down to 1.1.

**How it worked** (`wire/parity.hpp`). The parity packet is the XOR of a burst's packets as they travel, so it serves encrypted sessions too and needs no
trust: what it rebuilds is verified like any arrival. Segmentation offload wants equal packets with the short one last, so it cannot be larger
than its members, and it goes first. It keeps its own fields where all members are alike (the id, the kind, the timestamp). Going first also
means that members need no flag, and that a receiver does no work for a burst whose parity was lost.

**A trap.** The first draft XORed the checksums with the rest. But a CRC is affine, so the XOR of three sound packets is a sound packet, with the
XOR of their offsets and bytes. Two losses and one duplicate in a burst would have delivered wrong bytes under a valid checksum. The parity packet
holds the sum of a hash of its members' checksums instead. `Parity.RebuildsNothingWhenADuplicateStandsInForASecondLoss` is that case.

**On netlab it gains nothing.** With parity always on, on an idle AMD machine, by [switching inside a run](bulk.md#method). The change in the night's time on `lossy`:

| | 4 x 2 | 3 x 8 |
|---|---|---|
| no parity, against parity for bursts of 4 packets or more | -0.3% ± 1.3 | **-2.6%** ± 0.2 |
| for bursts of 2 or more | -1.5% ± 1.0 | |
| for bursts of 10 or more | -1.2% ± 0.9 | -0.5% ± 0.6 |
| only for a sender's last burst | +0.2% ± 0.7 | -0.9% ± 0.7 |

It works: at 4 x 2, retransmissions fell from 46 to 18 a step, and 31 packets were rebuilt. But that took 129 parity packets, and a packet costs 2 to 3 µs
on `lossy`, while a round trip is 20 µs and the rank has other work meanwhile. Three whole runs each gave 3.08 ms a step (3.02-3.36) with it and 3.24 (3.12-3.56) without,
which is within their noise. The guess that losses cost mostly packets was wrong.

**Where round trips are long it does.** Simulated: `sennit sim night --ranks 16 --per-host 2 --steps 100 --loss 1 --gbit 25 --queue 2M --socket 8M --round-trip-us R`,
one run each. Time in ms, and the 99th-percentile step.

| round trip | without | with |
|---|---|---|
| 50 µs | 156; 3.6 | 149; 4.2 |
| 200 µs | 237; 4.1 | 215; 5.1 |
| 1 ms | 846; 13.5 | 734; 10.8 |

**The first choice.** The receiver asked for parity when the chance that a full burst loses exactly one packet, times the minimum RTT, exceeds parity's cost of 10 µs.
At 1% loss that is a round trip above 35 µs. The same rule turns it off when loss is rare, and when it is so heavy that bursts lose several packets. So netlab's `lossy`
runs without it.

**Removed.** It was to stay only if it gained 5% on a realistic workload between real processes. `bench/run compare -s 4x1 -r 5 --steps 300`, in turns, on
cores of their own; the build with parity also had link-time optimisation, which the other lacked:

| the night, s | with parity | without | parity packets |
|---|---|---|---|
| `lossy` | 0.97 (0.93-1.01) | 0.93 (0.83-0.98) | 4 |
| `lossy` with `netlab delay 200` | 3.06 (2.83-3.54) | 3.13 (2.88-3.33) | 21,344 |

Even on the long lossy path that it was built for, it gained 2%, well within the noise, and its 99th-percentile step was no better (43 ms against 23).
