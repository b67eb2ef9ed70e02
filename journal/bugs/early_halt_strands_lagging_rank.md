# A live rank is written off, or a majority hangs, after `finish` has failed early

This came with an attempt at [finish_fails_late](finish_fails_late.md).

**How it showed.** Rank 2 of three is paused for about 9 s while it waits in `recover`. The others recover, their next call is `finish`, and it fails.
Rank 2 wakes, is reachable, and is written off 2 s later. If rank 1 crashes within those 2 s, ranks 0 and 2, a majority that is alive and in touch, wait in `recover` until one of them exits.
With `barrier` in place of `finish`, or before that attempt, nobody is written off, and after the crash the two go on within a second.

**Found by** a reviewer of that change. No release had it.

**Cause.** Every member sees every view only because a fresh proposal keeps no member that has not promised. The early halt kept them, so a paused rank fell two views behind while still a member, and could neither refute nor vote.

**Fix.** The change was undone, and [finish_fails_late](finish_fails_late.md) was fixed in another way.

**Test.** The scenario `early_halt_strands_lagging_rank`.
