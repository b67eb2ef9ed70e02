# Skipped batches moved the generators

Found by an independent test of c69290e7, made by a model. A later job ended with other weights if epochs were cut short by `islice`.

**Cause.** Their draws were undone only by a later fetch.

**Fix.** `state.batches` loads no skipped batch, and seeds each sample.

**Test.** The scenario of this name, with the finder's fault and control.
