# A destructor that waited gave a leaving rank's readers `bad_key`

**Found by** the author of [the rule for closed regions](../ways-of-leaving.md). The readers exited, and the checkpoint was lost.

**Cause.** A wait, a poll or the start of a collective counted as proof that the owner goes on. A destructor can make any of those.

**Fix.** In a job that can recover, only a collective that has succeeded counts, besides a new region and `finish`.

**Rejected.** Giving `bad_key` after half the peer timeout if the owner has waited. A destructor may wait for longer, as two of the test's cases do.

**Test.** The scenario of this name.

**Cost.** A stale key whose owner has only sent and received since closing it costs up to 4 s and one recovery before it gives `bad_key`.
