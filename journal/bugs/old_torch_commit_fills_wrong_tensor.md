# An older commit was restored into the wrong tensor

Found by an independent test of c69290e7, made by a model.

**Cause.** The order of a function's parts had changed, with no new format.

**Fix.** Commits have a number, and older ones are read with the walk of their time.

**Test.** Its check, ported to `state.steps`, passed once. The project has no test of its own for it yet.
