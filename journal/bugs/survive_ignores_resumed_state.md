# What happened

Rank 0 alone had resumed from a file, and died while it passed its state on. Training began again at step 0, although its replacement had resumed too.

**Cause.** Every original rank counted as a holder of the job's state, and no replacement did.

**Fix.** A rank is a holder only once it has been brought up to date. While there is none, every rank's step counts. If the highest step that was announced has gone, as when the job shrinks, `survive` raises an error.

**Test.** The scenario `survive_ignores_resumed_state`. **Cost.** None. A rank that dies even earlier is [another bug](survive_shrinks_to_lesser_state.md).
