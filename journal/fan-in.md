# One send from a machine

**The problem.** At the target, the night's gather brings 488 bytes from each of 65,535 ranks to one root. An independent study of 9eaccee6, made by a model, simulated that at 29 s, with 8.3 packets at the root for each sender,
whose payload needs a third of one. It measured a real root at 80 to 135 µs for a first contact and 30 to 35 for a known sender. [The design](../docs/internals/fan-in.md) makes the root's packets follow machines.

All simulated figures here are from this command, in which the root's machine takes 50 µs for any packet, in or out:

    sennit sim incast --senders 65535 --size 488 --first-contact --per-host 64 --round-trip-us 1000 --queue 64M --socket 8M --tunnel-us 50

## Bundles or one stream

The payload alone is 22 packets for a machine of 64, or 1.13 s. A first packet has 210 bytes beside it, half of them its hello, so two fit in a segment. With the answers and their ACKs, bundles need 41 packets, or 2.1 s.

The choice was made from that count, and the models were run while the first version was being tested. Each is one sender for a machine, with as many bytes as that design would send, over the code as it was.

| model | no loss | 1% loss | packets for a machine |
|---|---|---|---|
| today | 29.1 s | | 532 |
| one stream: `--senders 1024 --per-host 1 --size 32256` | 3.4 s | 4.2 s | 54 |
| whole packets inside one stream: `--size 44864`, and no answers | 4.1 s | 5.0 s | 71 |
| **bundles, as built** | **2.86 s** | **4.3 s** | 56 |

The stream pays for a dozen small grants, each with its ACK frame. With whole grants it would need about 35 packets and 1.8 s, so it has the lower limit, and it would spare the root its handshakes.
But a stream has state that somebody must own. If that is a rank, its death or pause stalls 63 others. If it is shared memory, every step of loss recovery must survive a kill at any instruction.
And P1 and P5 are promises between processes, so they would have to be proved again on top. Bundles reach the goal and leave sessions as they are.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| When does a packet wait? | When two neighbours have unanswered packets at that receiver. | A word from the receiver comes too late at first contact. A fixed window of time delays lone messages, and is too short on crowded cores. |
| How many go directly? | Two, of which the second carries. | Each costs about four packets. With one, any two ranks that happen to pick the same random peer would wait for each other's cores. |
| Where do packets wait? | In a tray for each sender. | A ring for each receiver needs an owner, and room that a killed writer has reserved. |
| How is a bundle granted? | As backlog of the carrier's own session. | A second protocol would need its own signature, timers and pacing. Records inside the carrier's stream would put messaging beneath itself. |
| What if the carrier is gone? | Whoever notices sends all trays. | Electing another needs a second race, for a rare case. |

## What each step gained

| after | time, s | packets at the root for a sender |
|---|---|---|
| the first version, with three direct senders | 7.4 | 2.04 |
| two direct senders, whole grants, and an incast paced on its nearest sender's clock | 3.23 | 0.89 |
| (acknowledgements wait longer, and a window that has collapsed lets one bundle through at a time) | 3.72 | 0.98 |
| two bundles may be granted at a time | 3.01 | 0.88 |
| four | 2.86 | 0.87 |

- **The root granted 1 MB/s on an idle link.** Every carrier's only round trip had met the first 150 ms of queue, so it seemed to be on another continent. Grants were paced on that distance's clock, and arrivals were credited to another.
- **Small grants undid the bundles.** A share of eight packets cuts a machine's bundle in four, and each part draws a grant, an answer and an ACK.
- **A deadline made a herd.** At first a sender gave up after 3.2 s and sent all trays. At 1% loss 319 machines did so at once, their segments interleaved, and the gather took 5.8 s. Now only its keepalives begin then, which are rationed: 3.9 and 4.3 s, in two versions.
- **One lost answer stopped the root's bundles.** Its account was charged the whole repair time, though it had been busy with others. At 16,384 senders and 1% loss that made 1.48 packets for a sender, against 0.91.

## Real processes

`bench/run fan-in-cost` has four netlab hosts of 64 ranks, on two cores, send 488 bytes each to a root that has a core of its own and sleeps when idle. These are the root's µs of processor time for each sender.
Each is the median of four to seven roots in one run, without LTO, on a Zen 5 virtual machine that other work kept very busy.

| | first contact | second |
|---|---|---|
| before | 142 to 198 | 129 to 166 |
| bundles, and no wake-up for a timer that has nothing to do | 125 | 106 |
| the hub's timer allows for carriers, and its answers are bundled in spite of the receivers' account | 119 | 88 |
| no padded probe rides on such an answer, and a small job asks for no grant | 77 to 87 | 51 to 57 |
| acknowledgements wait for neighbours' cores, and [no shared memory is sought at other machines](first-contact.md) | 47 | 34 |

In three alternating runs of the finished version, a first contact took 40, 53 and 52 µs against 173, 151 and 154, and a second 40, 51 and 51 against 139, 139 and 153. That is a third, where the goal was a quarter.
A fetch-add took 53 and 46 against 160 and 153, in one run. The two direct senders of each machine, the probes to them and the later liveness checks still wake the root.

**The root paid for wake-ups, and not for packets.** Each cost about 50 µs here, and it had 600 to 900 in a gather: for each message, for each ACK, and for two stale timers of each session. Reading and opening a packet is a few µs.
The first version cut the packets to a third and gained nothing. With the root on the senders' crowded cores it was even worse, at 103 and 80 against 78 and 71.

A suspension of ECN, which a few probes to a sender that waits for its core bring about, also barred all bundles to that machine. It no longer bars a hub's.

**What it costs.** In those three runs a second gather took 160 to 173 µs of wall time for each sender, against 134 to 160 before: a parked packet waits for its carrier's turn on a core, and the root was not the bottleneck.
The night at 3 x 64 took 6.4 and 6.7 s against 7.0 and 7.5, but other changes lie between those two builds.

`plugin-gather --yield` at 2 x 32 on three cores took 0.15 and 0.09 s for a step, against 0.34 and 0.43 over `tcp;ofi_rxm`. Only its tickets can be parked, so little of that is the bundles' doing.

## The checks

4,000 simulated fault runs from seed 3500000000000 on, spread over three versions, broke no promise. Nor did the chaos trial `fan_in` at seed 7402, with 32 faults and at least 1,359 parked turns.

## Not done

- **A root whose receives name their senders** (`--senders-compute-ms 1`) takes 8.2 s, with 2.5 packets for each sender. It gave 13,094 grants, against 1,024, and there were 10,380 keepalives. [That has since been traced and mended](named-gathers.md).
- Messages of more than a packet are not parked. A gather of 32 MB from fewer than about 25,000 ranks therefore gains nothing.
- A first hello, where no introduction is possible, goes directly. A dormant session parks its request and then its data, which takes two rounds.
- Delivery ACKs for what a hub scatters go directly.

A review of split packets and of the carrier's longer wait ran 2,186 simulated gathers of 72 to 192 ranks, with up to 15% of the packets lost, repeated and reordered.
Cuts and pauses of 4.9 s, of the hub or of half of the senders, failed nothing. Lasting ones were reported within 10 s, and no byte was wrong.
