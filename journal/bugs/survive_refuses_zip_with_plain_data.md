# An array or a count was refused before the loop in a `zip`

**Found by** an independent test of 0b264fd0, made by a model. That commit had caused it. `zip(np.linspace(0.1, 0, 20)[state.step:], state.steps(20))` was refused, though it had been exact before.

**Cause.** [The fix for wrapped streams](survive_zip_skips_wrapped_streams_batch.md) let only lists, tuples and ranges come first.

**Fix.** An iterator may come first if asking it can change nothing that a commit holds. That is so if it runs none of the program's code and is not itself in the state. The second condition is new: a list's iterator that `allow_pickle` committed had passed, although the commit came after its step.

**What stays refused.** A generator, a `map` or a `chain` may draw random numbers or read a stream, and nothing shows whether it does. It must change places with the loop, as the error says.

**Test.** The scenario of this name.
