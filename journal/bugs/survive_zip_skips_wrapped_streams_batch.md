# A wrapped stream that is zipped before the loop loses a batch at each failure

**Found by** a model that tried to break the fix of [survive_zip_skips_batch](survive_zip_skips_batch.md).

**How it showed.** With `zip(map(f, stream), state.steps(12))`, one kill gave other weights and no error.

**Cause.** The refusal looks only through a few kinds of iterator, and one generator.

**State.** It now also looks through `map` and `filter`. Deeper chains stay open, and no fix was tried for them.

**Test.** The scenario of this name is an expected failure. `survive_zip_skips_batch` has the case with `map`.
