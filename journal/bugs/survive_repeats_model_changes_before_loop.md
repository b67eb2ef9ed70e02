# Changes before the loop were repeated

Found by an independent test of c69290e7, made by a model.

**Cause.** Only samples of the weights decided on a reload.

**Fix.** The loop always reloads.

**Test.** Its check, ported to `state.steps`, passed once. The project has no test of its own for it yet.
