# Set-up that only the first call makes shifts the later draws of `train`

**Found by** an independent test of a86206d6, made by a model. `train` loaded one batch `if state.step == 0`, and then called `random_split`. After one kill the job trained on its validation set, with no error.

**Cause.** A later call finds [the first call's generators, but the commit's step](../before-the-loop.md), and so draws fewer numbers.

**Why it stayed open at first.** Showing `train` step 0 would make it truncate logs and start streams again. Comparing the generators as the loop begins shows the difference only after a failure, and not whether a draw outlives the set-up.
It would then end correct jobs, such as one that validates when it resumes (`survive_misses_hidden_state`, case `draw_when_resumed`) or seeds by its step. Neither was built.

**Fix.** On [the one path](../one-path.md), reading `state.step` before the loop is an error. With `state.first.step`, every call makes the same draws. A first call that draws after it has read `state.saved` is refused.

**Test.** The scenario of this name, and `survive_setup_draws_after_saved`.
