# Several adapters

## Striping bursts, not sessions

Keeping each session on one adapter would avoid reordering altogether. It was not built: a single stream would gain nothing, and a
host of the night receives most of a step from a few large halos, which a hash would not balance. So bulk is dealt out a burst
at a time.

The figures are simulated: `sennit sim night --per-host 2 --steps 40 --warmup 10 --gbit 1 --ranks 8 --rails 2`, which takes 728 ms on one rail.

| | time | gain | packets for each process and step | retransmitted |
|---|---|---|---|---|
| Rely on the adaptive reordering window | 449 ms | 1.62 | 1,129 | 4.2% |
| Judge loss for each lane, and acknowledge gaps only at the end of a burst | 414 ms | 1.76 | 813 | 0.5% |
| Also halve the bursts (built) | 392 ms | 1.86 | | |
| Quarter them | 383 ms | 1.90 | | |

With 16 ranks the gains were 1.64, 1.72, 1.85 and 1.88. Quartering doubles the system calls again for 2%, so it was not kept.

I had expected the reordering window to be enough. It decays with each late packet, so it forgets within one burst, and
every packet that arrived behind a gap drew an acknowledgement of its own. Now the sender puts the lane into the two low bits of its
timestamps, which needs no change on the wire. What is overtaken on its own lane is lost at once. What is overtaken only on another
waits for the reported skew, a probe timeout and 1 ms. The receiver counts a loss for congestion control when it is retransmitted, and not
when a gap opens.

## Weights

A lane's weight falls by a sixteenth in each round of pings in which its queue is longer by 250 µs. In a model of a saturating sender, links of 1 and 4 Gbit/s settle at 20% and
80% within a second (`tests/paths`). The night is not saturating, and a ping often meets no queue on either lane: with rails of 1 and 3 Gbit/s it
gave the faster only 56% in its first half second.

## Results

`bench/run broken-paths --rails 2 -n shallow --steps 150`, on an idle machine at 4b9c16a, with three seeds:

| | one adapter | two | gain |
|---|---|---|---|
| 8 hosts of 2 | 3.67-3.69 s | 2.14-2.16 s | 1.71-1.72 |
| 4 hosts of 2 (`-s 4x2`) | 2.47-2.50 s | 1.38-1.45 s | 1.70-1.80 |

With either of host 0's adapters unplugged in mid-night, nothing failed and the slowest step took 76-87 ms, which is about a gather on one adapter. Plugged in
again, it carried bulk within 0.15-0.25 s. What the smaller bursts cost where the processor is the limit was not measured.
