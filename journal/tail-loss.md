# Finding a lost tail without pestering a busy peer

**The problem.** A step of the night ends hundreds of transmissions, and at 1% loss some of those last packets are lost in
every step. Nothing follows to reveal them. Kernel TCP waits a millisecond or more, which is most of why it takes several
times as long on `lossy` as on `wire`.

**The design.** A timeout sends one small probe. It travels behind the data, so it can come early without ever causing a
needless repair. Prompt acknowledgements and early probes cost packets, so they are used only for 32,768 packets after a
loss was seen. That is long enough to stay on at 0.01% loss; the number is reasoned, not measured.

**Then the probes were the problem.** Timed by the network's round trip alone, they went to peers that were merely busy, and
most of all to the slowest rank: 20 probes for each rank and step at 8 hosts x 3, and more duplicates than losses.

| `bench/compare -s 8x3 --steps 200`, 3 runs | wire, s | probes | lossy, s | probes |
|---|---|---|---|---|
| round trip alone | 0.84 | 82,000 | 1.03 | 92,000 |
| plus the time that peers have taken to answer | 0.85 | 36,000 | 1.05 | 41,000 |
| plus twice that | 0.79 | 13,000 | 1.05 | 18,000 |

The times are within the noise of a loaded machine, about 5%; the packets are not. We allow one and a half times. In
ping-pong that is 3 µs, so its tail is untouched.

**Sending small packets twice** (4fbc14c, removed in ce0476d). A second copy in the same offloaded send costs about 1 µs and
makes a lost receipt a hundred times rarer, so timers could be 600 µs slacker. On `lossy`, medians of 5: 0.411 s against
0.342 at 4 x 2, and 0.699 against 0.725 at 8 x 3, with overlapping ranges. Doubling every lone packet gave 0.363 and 0.740.
It gained nothing, because a step waits for its slowest rank's CPU far more often than for a lost receipt. For the same
reason we did not build parity packets: at 10% loss the night already takes only 1.6 times its lossless time.

**Backing off faster** after the first probe changed nothing on `lossy`, since nearly all probes are first ones, and cost
the simulated incast at 30% loss 4 points of goodput. It was dropped.
