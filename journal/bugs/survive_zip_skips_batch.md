# A stream that was zipped with the loop lost a batch at each failure

**Found by** a model that tried fresh loops under `survive`. The loop was over `zip(stream, state.steps(12))`, and `State` held the stream.

**Cause.** `zip` takes the batch first, so the commit came amid a round.

**Fix.** A loop is refused as it begins if a `zip` has it after a stream of the state, or after a generator or an iterator that names one. Looking whether the stream had moved was rejected, since `iter` alone moves some.

**Test.** The scenario of this name.
