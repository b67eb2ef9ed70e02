# After a failure, `DistributedDataParallel` leaves out what was frozen at the commit

**Found by** a model that tested the fixes of `survive`. A loop froze a layer for its first nine steps, under `find_unused_parameters`. After one kill in that time the layer was never reduced again, so the ranks ended with different models and no error.
A second loop ended each round with a GAN's critic frozen. After one kill its job died of "DistributedDataParallel is not needed when a module doesn't have any parameter that requires a gradient".

**Cause.** `Commits.go_back` restores `requires_grad` before `train` makes its wrapper, which registers only the parameters that learn. `_wrappers.Record` does not hold which ones the first wrapper had.

**Fix.** None has been tried.

**Test.** The expected failure `survive_wraps_model_as_frozen_at_commit`. In its control, the layer thaws before the kill.
