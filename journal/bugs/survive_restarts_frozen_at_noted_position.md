# `survive` calls `train` with a frozen model if the step also notes its position

**How it shows.** A GAN notes `state.batch = index` and calls `critic.requires_grad_(False)` before its step's first `forward`. After one kill the job ends with
`RuntimeError: DistributedDataParallel is not needed when a module doesn't have any parameter that requires a gradient`. With either line alone it is exact. It is not new: 962aafe2 dies too.

**Found by** a reviewer, from the lead of another.

**Cause.** A changed position makes the top doubtful, so the snapshot from the `forward` is tried first. It has the critic frozen, and `train` dies before any check.

**An attempt that was undone.** In that first try, all learned that did at the top. That mended this loop, but [silently thawed layers that another had frozen for good](survive_thaws_frozen_layers.md).

**To avoid it,** thaw the model at the top of `train`.

**Test.** The scenario `survive_restarts_frozen_at_noted_position`, an expected failure.

**Fixed in 0.5,** where [the loop says where it may go on](../commits.md). The scenario of this name in `tests/bindings/torch/survive/scenarios` passes.
