# A write that was waiting for its session landed in the successor

**How it showed.** A write was posted for a named incarnation, whose successor had chosen the same key. Before the session opened, the program inserted the name again or a new one, said `restarted`, or removed or moved the peer. The write landed.
So did one that a libfabric client posted after it had looked the old name up a second time.

**Found by** the author of [another fix](marked_chosen_key_reaches_successor.md), while reproducing a needless failure that [a reviewer](review-lives.md) had seen: where a name was out of date and the old session had ended unseen, one restart failed two accesses.

**Cause.** The name was compared when the session opened, and by then it had changed. `may_have_restarted` also counted as telling the caller of a restart.
The second failure came from the two checks, of the last session and of the name, which each reported the same restart.

**Fix.** Before an address changes its meaning, the accesses that wait for a session are pinned to the incarnation that was meant. `may_have_restarted` keeps the name, and tells nothing. The check of the name skips a restart that the same session has just reported.

**Tests.** `Replaced.AWriteThatWaitsForASession*`, `Incarnations.LookingAnOldNameUpAgain*` and `Replaced.OneRestartFailsOneAccess*`.

**Cost.** What is posted behind a pinned access, before the session opens, fails with it.
