# Survivors lost hooks on autograd's nodes

Found by an independent test of c69290e7, made by a model.

**Cause.** All accumulators were renewed.

**Fix.** Those that the program keeps stay.

**Test.** Its check, ported to `state.steps`, passed once. The project has no test of its own for it yet.
