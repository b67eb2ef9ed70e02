# What happened

**This bug is open.** It is what remains of [survive_misses_hidden_state](survive_misses_hidden_state.md). In a `for` loop over a `range`, a library draws from a global generator after the commit, and the step draws from the same one before `train` is next seen.
A resumed call leaves the first draw out. If no survivor had come to its next `backward` or barrier, there is no error, and the training has other random numbers from then on. No commit is lost.

**Cause.** Without tracing, nothing shows where such a loop comes round. So this program looks just like a correct one that only logs after its commit. [The journal](../hidden-state.md#random-numbers) has the options that would refuse both.

**Test.** The scenario `survive_misses_unnamed_draw`, which is expected to fail.
