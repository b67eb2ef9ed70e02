# `survive` thaws layers that a loop has frozen for good

**How it showed.** A loop changes its phase once: `if state.step == 3 and state.phase == 1:` it sets `state.phase = 2`, freezes a layer and makes a new DistributedDataParallel.
A rank is killed so that the others notice it in that constructor, before the step's first `forward`. The layer then learns for the rest of the job, and the weights silently differ.
With a kill after that `forward` the weights are exact, but the guarded code runs twice. Both are right before that attempt, and without the freezing.

**Found by** a reviewer of the attempt that caused it. No release had it.

**Cause.** An attempt at [survive_restarts_frozen_at_noted_position](survive_restarts_frozen_at_noted_position.md) made a start that had never existed: the new phase, with the old phase's layers learning. The guard kept the loop from freezing them again.

**Fix.** That attempt was undone.

**Test.** The scenario `survive_thaws_frozen_layers`.
