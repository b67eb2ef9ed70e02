# A failure split an array from its view

Found by an independent test of c69290e7, made by a model.

**Cause.** Only tensors were searched for shared memory.

**Fix.** Commits hold such links, or refuse them.

**Test.** Its check, ported to `state.steps`, passed once. The project has no test of its own for it yet.
