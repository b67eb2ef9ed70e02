# `survive` turned off `autocast` in scripted modules

**How it showed.** Without any fault, a scripted module that uses `with torch.cpu.amp.autocast()` computed in single precision, and gave other weights. If its input was `bfloat16`, it raised a `RuntimeError`.

**Found by** [a reviewer](review-loops.md) of [survive_changes_torchscript_weights](survive_changes_torchscript_weights.md), whose fix had caused it.

**Cause.** `train` ran under `torch.jit.optimized_execution(False)`. TorchScript inserts the casts in one of the passes that this skips.

**Fix.** The passes run, and the fusion strategy allows no specialized graph. So a script's first call computes just what its later ones do.

**Test.** The scenario `survive_ignores_torchscript_autocast`. That of the earlier bug still passes.

**Cost.** The strategy is the process's, so it holds for other threads too. A script that is first called within `train` stays unspecialized afterwards. The speed was not measured again.
