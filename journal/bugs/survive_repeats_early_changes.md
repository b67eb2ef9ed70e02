# `survive` repeats what a step changes before its `backward`

**How it shows.** After a recovery the weights silently differ from those of a run without faults, if the interrupted step had already changed

- a trained parameter, as by a decay in `forward`. A momentum encoder that nobody has frozen counts as trained;
- a plain attribute of a module, which a replacement does not get either;
- a value of `State`;
- or a buffer or a frozen parameter before its first `forward` with gradients, as by a momentum update in the loop, or a `forward` under `no_grad()`.

The opposite happens after a validation with neither `eval()` nor `no_grad()`. What the loop then does to buffers and frozen parameters is taken back, if a failure comes before the next step's `forward`, or if no integer of `State` has changed by then.
It also is if the next step reaches a `backward` before it calls the validated module, as a loop with two networks may. That is a regression of [survive_keeps_half_a_step](survive_keeps_half_a_step.md), found by [a third reviewer](review-loops.md).

**Found by** [two](review-leaving.md) [reviewers](review-training.md).

**Cause.** The loop does not say where a step begins. `state.noise *= 0.9` looks the same at the start of a step, which is repeated, and at the end of an epoch, which is not.

**Open.** To guess an earlier beginning was tried, and [undid the ends of epochs](survive_takes_back_too_much.md). To go back to the moment at which `state.step` changed needs no guess, but a copy of the whole state at each step,
which doubles every job's memory. It would still miss plain attributes. That was not built.

**To avoid it,** make such changes between the optimizer's step and adding one to `state.step`, or compute the values from the step. Validate under `no_grad()`.

**Test.** `tests/bugs/survive_repeats_early_changes`.
