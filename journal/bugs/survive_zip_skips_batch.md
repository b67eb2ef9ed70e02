# A stream that was zipped with the loop lost a batch at each failure

**Found by** a model that tried fresh loops under `survive`. The loop was over `zip(stream, state.steps(12))`, and `State` held the stream.

**Cause.** `zip` takes the batch first, so the commit came amid a round.

**Fix.** If the state holds a stream, a loop that is a later argument of a `zip` is refused as it begins. Looking whether the stream had moved was rejected, since `iter` alone moves some.

**Test.** The scenario of this name.
