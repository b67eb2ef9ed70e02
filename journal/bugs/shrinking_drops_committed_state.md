# Shrinking dropped what rank 0 had committed

Found by an independent test of c69290e7, made by a model.

**Cause.** Inherited parts were ignored.

**Fix.** Rank 0 goes on from rank 0's part, and the plain data of other lost parts is in `state.lost_ranks`, which enlarges later commits.

**Test.** Its check, ported to `state.steps`, passed once. The project has no test of its own for it yet.
