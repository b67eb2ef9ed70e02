# `survive` drops carried gradients if an epoch keeps a copy of its best model

**How it showed.** The guide's loop over epochs accumulates gradients and has a leftover batch. An epoch ends with `state.best = copy.deepcopy(model).requires_grad_(False)`; `State` has such a copy from the start.
One kill in the next epoch's first step silently gives other weights.

**Found by** a reviewer of the fix that caused it. No release had it.

**Cause.** [The comparison of structures](survive_cannot_take_back_new_group.md) used the `id` of each module. A new copy has others, although a snapshot can well put the old one back.

**Fix.** It asks whether the snapshot's own models and optimizers have kept their structure. That also saves a snapshot.

**Test.** The scenario `survive_drops_gradients_for_new_copy`.
