# An earlier folder without a step repeated batches

**Found by** a model that tested the upgrade from c69290e7. Its loop had counted only `epoch` and `batch`. `state.batches` began that epoch again, with no error.

**Cause.** A step of 0 was taken for a fresh state, even after a commit had been loaded.

**Fix.** A commit without `sample` must say where it is by `epoch` and `batch`, or by a step that has counted whole epochs. Otherwise it is refused.

**Test.** The scenario of this name.
