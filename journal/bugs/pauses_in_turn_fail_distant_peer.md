# At a round trip of 300 ms, two pauses of 4.5 s in turn failed a live peer

**Found by** a model that tested 23322c0d. With large messages under way, 17 of 17 runs failed, against 1 of 5 before [the leases](../port-leases.md). Idle sessions fail on both.

**Causes.** There were three. Mending the first, which had been found by reading, changed nothing in the trial, since the other rank gave up first.

- A rank that woke took a last look of 200 ms, whatever the round trip. It now listens in full unless it has already asked in vain for longer than a harmless outage, and then needs no look at all.
- An answer that had come in time, but was read after a pause, counted as one that ends a long silence. That is now judged by when it arrived.
- Whether a question is padded was decided when it left, but whether it had to be was decided when its answer came. On a long path every other answer so proved nothing, and proofs were up to 0.9 s old. Both now go by when it left.

The judges of needless failures (`failures.cpp` and `path.cpp`) had been loosened along with the last look. They are again those of c69290e7.

**Tests.** `PausesInTurn.OfFourAndAHalfSecondsFailNoDistantPeer`, which the scenario of this name runs, and `Watch.AHarmlessOutageAndThenAPauseOfOursLeaveADistantPeerTimeToAnswer`.

**Limit.** The two pauses, the age of the last proof and a round trip must fit into 9.75 s. The first reproduction, with real processes, passed on quiet cores, and failed on crowded ones, where its signals come late.
So the test is simulated, and tries 20 phases at each of two round trips. An idle session's proofs are older, and [outages still add up](../../docs/promises.md#what-p4-needs).
