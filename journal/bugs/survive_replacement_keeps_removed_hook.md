# A replacement kept a removed hook

Found by an independent test of c69290e7, made by a model.

**Cause.** Commits did not list the hooks.

**Fix.** They do, and the loop removes them again.

**Test.** Its check, ported to `state.steps`, passed once. The project has no test of its own for it yet.
