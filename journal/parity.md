# One parity packet for each burst: built, and removed

The last commit that has it is 9735ddb. "Remove parity packets, which gained nothing between real processes" (1b5579e) took it out; the last section says why.

**The problem.** At 1% loss the night took 1.2 to 1.3 times as long as without loss. A step of 8 ranks loses 46 packets, and each costs a
prompt ACK, a retransmission and its ACK. The simulator suggested that a parity packet would bring this down to 1.1.

**The design** (`wire/parity.hpp`). The parity packet is the XOR of a burst's packets as they travel, so it serves encrypted sessions too and needs no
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
