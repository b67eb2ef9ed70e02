# `survive` did not put back some frozen parameters

**How it showed.** If `train` itself froze a momentum encoder, a recovery moved that twice, and the weights silently differed. And if a second failure left only a replacement that was in its first step, the job ended with an error.

**Found by** [a reviewer](review-training.md) of [survive_repeats_change_of_frozen_weights](survive_repeats_change_of_frozen_weights.md).

**Cause.** Only what was frozen before `train` began was watched. And each process had to see a parameter change before it copied it.

**Fix.** Each step looks at what is frozen then. After the state has been passed on, the ranks tell each other which parameters they have seen change.

**Test.** The scenario `survive_misses_frozen_weights`.

**Cost.** One more all-gather at each start and recovery. Models without buffers now have the hook at each call of a module too. A network that is frozen as a step begins, and trained later in it, is copied at each step.

**Since then** [a snapshot of the whole state](survive_repeats_early_changes.md) has taken the place of this fix.
