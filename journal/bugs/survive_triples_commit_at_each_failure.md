# Each failure tripled the commit

Found by an independent test of c69290e7, made by a model.

**Cause.** Every inventory held every wrapper.

**Fix.** Only the one with its parameters does.

**Test.** Its check, ported to `state.steps`, passed once. The project has no test of its own for it yet.
