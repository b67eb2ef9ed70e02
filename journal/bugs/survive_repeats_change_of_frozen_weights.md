# `survive` moved a momentum encoder twice

**How it showed.** A model's `forward` moved a frozen copy towards the trained weights. After a failure the repeated step moved it again, and the weights silently differed from those of a run without faults.

**Found by** [a reviewer](review-leaving.md) of [survive_keeps_half_a_step](survive_keeps_half_a_step.md).

**Cause.** That fix put back only buffers, and looked for changed weights only from the first `backward` on.

**Fix.** A frozen parameter is compared with its checksum at each step. Once it has been seen to change, it is copied and put back like a buffer. If the interrupted step was the first to change it,
the rank's weights count as holding half a step, which is an error unless another rank's do not.

**Test.** The scenario `survive_repeats_change_of_frozen_weights`.

**Cost.** Each step reads all frozen parameters once: 18 ms for a table of 480 MB, however little of it the step uses. Those that have ever changed, such as a moving average of the model, take twice their memory.

**Rejected.** To copy all frozen parameters would double the memory of a large frozen model.

**What is not put back** is whatever else a step changes before its first `backward`: a trained parameter, a plain attribute, a value of `State`. The repeated step changes those again: see [survive_repeats_early_changes](survive_repeats_early_changes.md).

**This fix was not whole:** see [survive_misses_frozen_weights](survive_misses_frozen_weights.md).

**Since then** [a snapshot of the whole state](survive_repeats_early_changes.md) has taken the place of this fix.
