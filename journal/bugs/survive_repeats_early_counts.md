# `survive` can repeat what a step changed before its `forward`

**How it showed.** Between the top of the loop and its first `forward`, a step changed an integer, a flag or a name in `State`, as by `state.samples += len(inputs)`. After a recovery, all that it had changed
before that `forward` was changed twice.

**Found by** the author of the fix of [survive_repeats_early_changes](survive_repeats_early_changes.md), of which this is the rest.

**Cause.** A loop may keep its position in a local variable, and note it at the top: `state.batch = index`. A state from before that would repeat the batch before.
Such a note must stay, a count must be taken back, and both are an integer that has grown.

**Fixed in part.** A recovery [tries both starts](survive_loses_guarded_changes.md), and keeps the one that repeats the step. That page has the cost. The case `count` of `tests/bugs/survive_repeats_early_changes` shows it.

**Open.** A step's early changes are still made twice, or lost,

- if the top of the loop was not seen: in the first round of a second training loop, and under a debugger or a coverage tool;
- if the step makes changes of both kinds, as when it counts its samples and notes its epoch. No start is then exact, and the log says so;
- if it adds a layer or a group of parameters too, or [needs no communication and loses the rank that checks it](survive_counts_ahead_of_check.md).

**An attempt that failed.** Always to go back to the top silently trains a batch or an epoch twice in ordinary loops that had been exact.

**To avoid it,** count after the first `forward`.

**Test.** `tests/bugs/survive_repeats_early_counts` shows the first case. `test_a_position_that_is_noted_at_the_top_stays` in `tests/bindings/torch/loops.py` has the loops that a fix must keep exact.
