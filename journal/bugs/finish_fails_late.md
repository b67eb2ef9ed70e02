# `Job::finish` throws after more than 10 s beside a stopped rank

**How it showed.** One rank stopped, and the others' `finish` threw after 10.2 to 10.6 s. **Found by** [a reviewer](review-parts.md).

**Cause.** `finish` returns on all or on none, so it throws only once the survivors have agreed on the next view. The leader proposes none until it can write the silent rank off, which takes a quarter of a timeout longer than to accuse it.

**An attempt that was undone.** If the epoch was revoked and a member waited to finish, the leader at once proposed to halt, with nobody lost. `finish` then threw after 8.5 s.
But [a paused rank could fall two views behind, and a live majority hang](early_halt_strands_lagging_rank.md), which is worse than an error that is 0.6 s late. So could [one that was paused in `join`](early_halt_hangs_joining_rank.md). To allow that step a member would have to skip a view, on which the safety of the agreement rests.

**Fix.** A silent rank is questioned after an eighth of the timeout, and no longer a quarter. [tables.md](../tables.md#the-time-until-a-write-off) has the alternatives.

**Limit.** For 68 s after a suspicion has been refuted, the question takes a quarter again, and so `finish` up to 10.6 s.

**Test.** The scenario `finish_fails_late`.
