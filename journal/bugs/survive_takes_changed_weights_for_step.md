# `survive` drops carried gradients if weights have changed without a step

**How it showed.** The guide's loop over epochs accumulates gradients and has a leftover batch. It updates a `torch.optim.swa_utils.AveragedModel` at each epoch's end, or its model has an `Embedding` with `max_norm`.
One kill in the next epoch's first step silently gives other weights.

**Found by** a reviewer of the fix that caused it. No release had it.

**Cause.** An attempt at [survive_takes_back_used_batches](survive_takes_back_used_batches.md) took a change of any parameter for a step. An average of the weights is one, and `max_norm` changes its table in `forward`.

**Fix.** That attempt was undone.

**Test.** The scenario `survive_takes_changed_weights_for_step`.
