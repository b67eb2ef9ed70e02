# Dead processes hide a live neighbour

**Found by** `sennit sim faults --seed 3514161003953 --mode drawn`, at 80c194a9. The bug is open, and has nothing to do with bundles.

**How it showed.** A process gave a live peer up 3.6 s into a cut. Its last proof was 4.9 s old when the cut began.

**Cause.** The job had the rations of thousands of machines, so the waiter got no turn for a keepalive, and depended on the machine link. That link had never been answered.
Two of the four processes on the peer's machine were dead, and all the waiter's neighbours waited for one of them. They took nearly every turn to ask that machine, one in 0.55 s.
Half of their questions went to their dead peer, and the rest to any process there. So a try reached a live process once in four times, and by chance none did.

**A partial fix** is [a patch](../patches/untried-peer-first.patch). Until a machine has been heard, a process whose peer has not yet been asked takes the next turn, by coming an eighth of the gap early. No question is added, though they follow each other sooner until every peer has had one.

Staged with the rations of 16,000 machines, these runs of 200 gave the live peer up. It was waited for before its dead neighbour was, or after, and a cut of 4.9 s came 3 to 5 s later.

| the peer's machine | without the patch | with it |
|---|---|---|
| 1 of 4 processes is dead | 5 and 3 | 0 and 0 |
| 2 of 4 | 8 and 12 | 0 and 0 |
| 1 of 16 | 9 and 2 | 0 and 0 |
| 8 of 16, of which one is waited for | 47 and 27 | 0 and 1 |
| the same, without a cut | 3 and 6 | 0 and 0 |
| 14 of 16, all waited for | 108 | **89** |

None failed where the live peer also waited for its waiter, since its own machine then asks.

**What remains.** Many dead peers that are all waited for each take a turn, and the live one's may come too late. A second question in each turn would halve the misses.
It was not tried, because it doubles what a machine gets that is too overloaded to have answered yet, and that needs real machines to judge.

**Why the patch waits.** `SpellsOfLoss.AddNothingToAnOutageIfTheLossIsKnown` fails with it, and no other test of the simulator or the protocol does. That test demands no bad spell in 100, and [passes by the luck of its seed](../agent.md).
Over seeds 1 to 60 it passes on 3 without the patch and on 2 with it, with 3.1 and 3.8 bad spells on average. Any change to the first heartbeats draws it afresh. No true test can be as strict until known loss really adds nothing to an outage, so that must be mended first.

**Test.** The scenario of this name, an expected failure.
