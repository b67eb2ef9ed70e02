# A tied view stopped learning

Found by an independent test of c69290e7, made by a model.

**Cause.** It came back without its graph.

**Fix.** It is kept in place, and a model's later one is refused.

**Test.** Its check, ported to `state.steps`, passed once. The project has no test of its own for it yet.
