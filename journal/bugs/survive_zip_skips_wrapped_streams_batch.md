# A wrapped stream that was zipped before the loop lost a batch at each failure

**Found by** a model that tried to break the fix of [survive_zip_skips_batch](survive_zip_skips_batch.md).

**How it showed.** With `zip(map(f, stream), state.steps(12))`, one kill gave other weights and no error.

**Cause.** The refusal looked for a stream of the state, through only a few kinds of iterator. It could never have seen a generator that draws random numbers.

**Fix.** It no longer asks what the other iterator reads. In a `zip`, a `map` or a `zip_longest`, only a list, a tuple or a range may come before the loop. That also refused harmless iterators, [most of which are allowed again](survive_refuses_zip_with_plain_data.md).

**Failed attempt.** Looking through `map` and `filter` too left deeper chains open.

**Test.** The scenario of this name.
