# A communication hook got other buckets after a failure

Found by an independent test of c69290e7, made by a model.

**Cause.** A new wrapper lays them out anew after its first step.

**Fix.** With a hook they get their final layout before it. That costs overlap with `backward`.

**Test.** Its check, ported to `state.steps`, passed once. The project has no test of its own for it yet.
