# One probe made 256 peers take over 128 bytes each

**Found by** `Footprint.AContactedIdlePeerTakesAtMost128Bytes`, which failed in CI. On a machine that was slow to wake its cores, it measured 125 to 130 bytes, and as much on a86206d6.

**Cause.** A peer always takes 124.3 bytes, by a count of the live blocks of each size. The history for `sennit stat` took 8 more, in pages of 256 peers, as soon as one of those had been sent a probe. An earlier look had taken the spread for noise.

**Fix.** Probes, retransmissions and failures now have a table each, so probes take 2 bytes. Ten runs at once on four cores gave 124 to 126 bytes in live blocks.
The test's own measure was once 2 bytes higher, probably since glibc counts the freed blocks in its caches. It now runs without those caches, and keeps its limit.

**What remains.** With retransmissions too, a peer takes about 130 bytes, by that count. A slot's number in place of the pointer in `PeerStates` would save 4 bytes, on the data path. That was not built, and no test shows it.

**Test.** The test above, which needs a slow machine to show the bug.
