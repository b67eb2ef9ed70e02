# Each later job scaled the rate again

Found by an independent test of c69290e7, made by a model.

**Cause.** Rates were not put back after a restore from disk.

**Fix.** The loop reloads the whole commit.

**Test.** Its check, ported to `state.steps`, passed once. The project has no test of its own for it yet.
