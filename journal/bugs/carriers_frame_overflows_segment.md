# A carrier's frame does not fit its segment

**Found by** `sennit sim faults --seed 3500731012206`, at e675577b. The bug is fixed.

**How it showed.** The carrier of a fan-in bundle broke an invariant of `PacketBuilder::end_packet`, which ends the process.

**Cause.** Its session had shrunk to packets of 512 bytes while it waited. The frame that ends the bundle was padded to that size, and a segment leaves less. A session was checked for room only when it began to carry.

**The fix.** `FanIn::attend_carrying` checks again before it sends, and otherwise gives the errand up, as it does when the path has changed. The seed is now a test.
