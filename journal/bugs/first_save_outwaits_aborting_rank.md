# The first save of an epoch waited for ever for a rank whose `on_wait` had aborted it

**How it showed.** Rank 1's `on_wait` called `Checkpoint::abort` and threw nothing, while rank 0's packets were lost for two seconds. Rank 0's save never ended.
**Found by** a reviewer of [the fix for an `on_wait` that throws](first_save_outwaits_interrupted_rank.md), of which this was the rest.

**Cause.** The same: the split had succeeded at rank 0 alone, and rank 1 never made the new group.

**Fix.** `Runtime::duplicate` makes and aborts that group whenever its split ends by an abort, whoever called that. It costs one more round of notices then.

**Test.** The scenario `first_save_outwaits_aborting_rank`.
