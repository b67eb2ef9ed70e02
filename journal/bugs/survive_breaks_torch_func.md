# `torch.func.grad` crashed

Found by an independent test of c69290e7, made by a model.

**Cause.** Generators were read within the transform.

**Fix.** The code that watched `train` is deleted.

**Test.** Its check, ported to `state.steps`, passed once. The project has no test of its own for it yet.
