# Parameters were swapped between layers

Found by an independent test of c69290e7, made by a model.

**Cause.** They were named by their places in the optimizer.

**Fix.** Any other path now comes first.

**Test.** Its check, ported to `state.steps`, passed once. The project has no test of its own for it yet.
