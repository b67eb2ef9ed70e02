# `survive` repeated what a step changed before its `forward`

**How it showed.** Between the top of the loop and its first `forward`, a step changed an integer, a flag or a name in `State`, as by `state.samples += len(inputs)`. After a recovery, all that it had changed
before that `forward` was changed twice.

**Found by** the author of the fix of [survive_repeats_early_changes](survive_repeats_early_changes.md), of which this is the rest.

**Cause.** A loop may keep its position in a local variable, and note it at the top: `state.batch = index`. A state from before that would repeat the batch before.
Such a note must stay, a count must be taken back, and both are an integer that has grown.

**Fix.** A recovery [tries both starts](survive_loses_guarded_changes.md), and keeps the one that repeats the step. That page has the cost. The case `count` of the scenario `survive_repeats_early_changes` shows it.

That left the steps whose top was not seen. Their top is now guessed. A guess is tried only after the start from the `forward` has failed its check, and is checked too.

- A second loop's first round has no jump back. A snapshot is taken as a loop around the count is left, since a new call that skips that loop goes on from there.
- Under a debugger, the frames' trace functions pass each event on to the debugger's. A tool that traces in C calls none of them, so a profile function also looks at the frames whenever they make a call.

**An attempt that failed.** Always to go back to the top silently trains a batch or an epoch twice in ordinary loops that had been exact.

**Tests.** The scenario `survive_repeats_early_counts`, and `Torch.AStepWhoseTopIsNotSeenIsTakenBack`. `test_a_position_that_is_noted_at_the_top_stays` in `tests/bindings/torch/loops.py` has the loops that a fix must keep exact.
Random programs of two loops were also interrupted at each communication. None of those in the table that had been exact became wrong.
In a wider sample one did, under a tool that tells of no line: it makes a `forward` after its count, and then a change in place before any call. The tools there were stand-ins. A job of three ranks under `bdb` was exact too, and stopped at each breakpoint. coverage.py was not run.

| exact recoveries | before | after |
|---|---|---|
| without a tool | 379 of 454 | 395 |
| under a debugger | 202 of 454 | 395 |
| under a tool that tells of no line | 202 of 443 | 344 |

**Cost.** One more snapshot at the end of each epoch, and in each step of a `while` loop that has a `continue` after its count. Under a debugger or a coverage tool, a step has two snapshots as elsewhere, and `sys.setprofile` is in use from its count to the next `forward`.

**What remains** is in [survive_has_no_exact_start](survive_has_no_exact_start.md).
