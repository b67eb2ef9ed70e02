# One probe made 256 peers take over 128 bytes each

**Found by** `Footprint.AContactedIdlePeerTakesAtMost128Bytes`, which failed in CI. On a machine that was slow to wake its cores, it measured 125 to 130 bytes, and as much on a86206d6.

**Cause.** A peer always takes 124.3 bytes, by a count of the live blocks of each size. The history for `sennit stat` took 8 more, in pages of 256 peers, as soon as one of those had been sent a probe. An earlier look had taken the spread for noise.

**Fix.** Probes, retransmissions and failures now have a table each, so probes take 2 bytes. Ten runs at once on four cores gave 124 to 126 bytes in live blocks.
The test's own measure was once 2 bytes higher, probably since glibc counts the freed blocks in its caches. It now runs without those caches, and keeps its limit.

**It failed again,** at 128.2 bytes under load. Retransmissions take 4 bytes more, and a peer that had once been slow to answer kept 20 for its machine's word. With 1% and 3% of loss the test measured 132 and 130 bytes.

**Second fix.** `PeerStates` keeps a slot's number for each peer in place of a pointer, and `Liveness` frees a page of words once none of its peers has one. The list of senders that wait in an incast, at 8 bytes each, is freed when it empties. The same losses now give 126 and 125 bytes. Four runs without loss, at a load of over 100, gave 120 to 121 where they had given 124 to 126.
The slot alone cost a send 11 instructions and a receive 4, of 790 and 525 by callgrind. So `PeerStates` also remembers the last state that it found, and they now take 780 and 515.

**Not counted.** A peer whose session has failed keeps 2 bytes more.

**Tests.** The test above, which needs a slow machine to show the bug, and `Watch.APeerThatWasOnceSlowKeepsNoMemoryOfThat`.
