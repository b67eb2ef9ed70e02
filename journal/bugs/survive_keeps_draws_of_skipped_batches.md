# Skipped batches moved the generators

Found by an independent test of c69290e7, made by a model.

**Cause.** Their draws were undone only by a later fetch.

**Fix.** `state.batches` loads no skipped batch, and seeds each sample.

**Test.** Its check has not been ported or run again.
