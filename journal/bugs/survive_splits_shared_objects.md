# `survive` made two of an object that the state shared

**How it showed.** With `allow_pickle`, `State` held a random generator and an object that used it. After a recovery each had a generator of its own, and the weights silently differed from those of a run without faults.
That was a regression of [survive_repeats_early_changes](survive_repeats_early_changes.md).

**Found by** [a reviewer](review-snapshots.md) of that fix.

**Cause.** A snapshot copied each object by itself.

**Fix.** It copies them together, and leaves out what it puts back in place. That costs nothing.

**Test.** The scenario `survive_splits_shared_objects`.
