# After a failure, `DistributedDataParallel` leaves out what was frozen at the commit

**Found by** a model that tested the fixes of `survive`. A loop froze a layer for its first nine steps, under `find_unused_parameters`. After one kill in that time the layer was never reduced again, so the ranks ended with different models and no error.
A second loop ended each round with a GAN's critic frozen. After one kill its job died of "DistributedDataParallel is not needed when a module doesn't have any parameter that requires a gradient".

**Cause.** `Commits.go_back` restored `requires_grad` before `train` made its wrapper, which registers only the parameters that learn. `_wrappers.Record` did not hold which ones the first wrapper had.

**Fix.** `train` now wraps [the model that its first call found](../before-the-loop.md). That alone would break a loop that thaws a layer and wraps the model again. So a commit also holds which parameters the latest wrapper reduces, and a wrapper that reduces others is set up again as the loop begins.

**Test.** The scenario `survive_wraps_model_as_frozen_at_commit`. In its control, the layer thaws before the kill.
