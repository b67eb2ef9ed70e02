# A generator spawned other children

Found by an independent test of c69290e7, made by a model.

**Cause.** Its seed sequence was not committed.

**Fix.** It is.

**Test.** Its check, ported to `state.steps`, passed once. The project has no test of its own for it yet.
