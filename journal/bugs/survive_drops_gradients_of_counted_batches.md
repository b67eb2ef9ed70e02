# `survive` dropped the gradients of batches that were counted as steps

**How it showed.** A loop added one to `state.step` for each batch, and ran the optimizer after every third. One kill between two updates silently lost the gradients so far.
The guide says to count after the optimizer's step, but nothing refused this loop.

**Found by** a tester of `survive`, by reading, as a sibling of [survive_drops_carried_gradients](survive_drops_carried_gradients.md).

**Cause.** A counted step was never taken back, and a recovery sets the gradients to zeros.

**Fix.** The round that began the gradients is kept beyond its count, until they are cleared or a parameter that learns has changed. A recovery goes back to it, and `state.step` with it.
Only a repetition can bring back a lost rank's gradients under `no_sync`.

**An attempt that failed.** Only the parameters that had a gradient were compared. A loop that trains one layer, sets its gradients to `None` and never clears the others' would have gone back to its first step.

**Tests.** The scenario `survive_drops_gradients_of_counted_batches`, and `CountedBatches` in `tests/bindings/torch/loops.py`.

**Cost.** Such a loop holds one more copy of the state, and compares the parameters with it at each batch. Other loops compare only up to the first that has changed.
A step that has changed no parameter, as with a learning rate of zero, is repeated if a failure comes before its gradients are cleared.

**Limit.** A change of a parameter passes for the update. So a loop that changes one in each batch, as `Embedding(max_norm=...)` may, must count as the guide says.
