# `survive` takes back an epoch's last batches although their gradients were used

**How it shows.** A GAN's critic learns from every batch, and its generator from every second, which counts as a step. The loop derives its position from `state.step`, and an epoch has an odd number of batches.
One kill in an epoch's first step silently loses the critic's last update and the scheduler's step of the epoch before. Before the fix for carried gradients that is exact, though a kill in the leftover batch itself is not.

**Found by** a reviewer of the fix that caused it.

**Cause.** For a round of the present step, [the fix for carried gradients](survive_drops_carried_gradients.md) asks only whether any gradient is not zero. The generator's always are, from its last update.
Such a loop was [already wrong](survive_takes_back_late_position.md) for a failure in the leftover batch. That fix was kept, since without it the documented loop loses gradients.

**Attempts that failed.** Any round's gradients counted as used once a parameter had changed. That mended this loop, but [the documented loop then lost its gradients](survive_takes_changed_weights_for_step.md) beside an average of the weights.
Leaving out averages and tables with `max_norm` mended those, but by reading not a loop that clips or prunes at an epoch's end. Nothing tells that from an update, so both were dropped in favour of the documented loop.

**To avoid it,** keep the epoch and the batch in `State`, as [the documented loop](../../docs/training.md#a-loop-over-epochs) does.

**Test.** The scenario `survive_takes_back_used_batches`, an expected failure.

**Fixed in 0.5,** where [the loop says where it may go on](../commits.md). The scenario of this name in `tests/bindings/torch/survive/scenarios` passes.
