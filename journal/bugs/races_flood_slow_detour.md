# Sessions that try a neighbour's detour flood it

**How it showed.** `sennit sim all-to-all --ranks 64 --tunnel-us 200 --size 4K --cut-pairs 10` had 165 to 665 failures on three network seeds, although every cut has a detour. Version 0.3 has none.

**Found by** the author of [the fix for slow links](slow_link_gives_up_live_peers.md), and traced by [its reviewer](review-queues.md).

**Cause.** Since [the work on heavy loss](heavy_loss_gives_up_live_peers.md), a hurried search races its candidate for as long as it lasts, once in two round trips. A relay that a neighbour has named is a candidate with no round trip yet.
So each of the 64 sessions between two machines challenged it a hundred times a second, outside any ration. That is more than such a machine carries, and the responses that would have slowed them down were lost.

**Fix.** Only a candidate that has responded is raced beyond its four tries. Any other still gets every other guess at a relay. The case then has no failures, with 4 or 16 KiB, on four seeds.

**Test.** `CutBetweenMachines.FailsNothingWhereTheirSessionsCrowdTheRelay`.

**Cost.** None seen in the sweeps of the review.

**Attempt that failed.** Keeping races as far apart as packets wait in queues changed nothing.

**Left.** [Slower links](crowded_detour_gives_up_live_peers.md).
