# `survive` repeats the start of a step that counts before its `forward`

**How it shows.** Between the top of the loop and its first `forward`, a step changes an integer, a flag or a name in `State`, as by `state.samples += len(inputs)`. After a recovery, all that it changed
before that `forward` is changed twice. So it is in the first round of a second training loop, and under a debugger or a coverage tool, whatever the step changes.

**Found by** the author of the fix of [survive_repeats_early_changes](survive_repeats_early_changes.md), of which this is the rest.

**Cause.** A loop may keep its position in a local variable, and note it at the top: `state.batch = index`. A state from before that would repeat the batch before.
Such a note must stay, a count must be taken back, and both are an integer that has grown.

**Open.** To take both back was built first. It silently trains a batch or an epoch twice in ordinary loops that had been exact, which is worse.
One could start `train` from the top, see whether it comes to the same position, and otherwise start it again from a second snapshot. That runs the wrong batch's code, and was not built.

**To avoid it,** count after the first `forward`.

**Test.** `tests/bugs/survive_repeats_early_counts`. `test_a_position_that_is_noted_at_the_top_stays` in `tests/bindings/torch/loops.py` has the loops that a fix must keep exact.
