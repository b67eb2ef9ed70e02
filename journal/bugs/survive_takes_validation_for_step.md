# `survive` took back the end of an epoch

**How it showed.** A loop validated with neither `eval()` nor `no_grad()`, and then gave a frozen teacher the student's weights, or halved a buffer. After a failure in the next step that was undone, and the weights silently differed.
At the teacher's first change the job ended with an error instead. Both had worked before [survive_keeps_half_a_step](survive_keeps_half_a_step.md) was fixed.

**Found by** [a reviewer](review-training.md) of [survive_takes_back_too_much](survive_takes_back_too_much.md), which had left this.

**Cause.** The validation passed for the next step's first `forward`. But `State` had gone on to the next epoch, so the loop did not repeat what was taken back.

**Fix.** The step begins anew if that module is called again, with no `backward` between, after an integer of `State` has changed.

**Test.** The scenario `survive_takes_validation_for_step`. Its last loop counts samples between accumulated batches, which must begin no step.

**Cost.** Until a step's first `backward`, each call of a module compares those integers. A step that changes one between two calls of its model, before any `backward`, is put back only as far as the second.

**What remains** is a failure that a rank meets before that second call, a step that begins with another network's `backward`, and a loop that keeps no count but the step: see [survive_repeats_early_changes](survive_repeats_early_changes.md).

**Since then** [a snapshot of the whole state](survive_repeats_early_changes.md) has taken the place of this fix.
