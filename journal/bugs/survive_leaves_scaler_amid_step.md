# A scaler killed the survivors

Found by an independent test of c69290e7, made by a model.

**Cause.** It remembered the interrupted step.

**Fix.** A restore clears that.

**Test.** Its check, ported to `state.steps`, passed once. The project has no test of its own for it yet.
