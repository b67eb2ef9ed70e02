# `survive` takes back a position that `State` learns of late

**How it shows.** After a recovery the weights silently differ from those of a run without faults, in two kinds of loop:

- One notes `state.batch = index` between `forward` and `backward`. It trains the batch before once more.
- One derives its epoch from `state.step`, accumulates gradients, and ends an epoch with batches that get no step. If the validation then fails, the scheduler's step before it is lost.

With a failure at those places, both were exact before [survive_repeats_early_changes](survive_repeats_early_changes.md) was fixed. By reading, they were not with one between two steps, or in a leftover batch.

**Found by** [a reviewer](review-snapshots.md) of that fix, whose author had suspected both.

**Cause.** As the step's first `forward` begins, `State` does not say which batch that is for. All that follows is taken back.

**Why it stayed open in 0.4.** [A check of the state at the first `forward`](survive_loses_guarded_changes.md) was built, and cannot see either: the state is the same, and only the batch is another.
To compare the inputs would fail for any random augmentation. And if the failure comes before the note, no rank's `State` has ever held the position, so nothing that is kept of this step can tell it.

**Attempts that failed.** Each made one of the test's loops exact, and broke a more usual one.

- The second snapshot was taken anew if the position changed between `forward` and `backward`. A loop that reads batch `state.batch` and adds one after the `forward` then silently skipped a batch.
  The noting loop was still wrong if the failure came before its `forward`.
- All that a loop had done was kept once it ran past its count of the step. That brought back [survive_mistakes_batches_for_steps](survive_mistakes_batches_for_steps.md), whose case `accumulate` failed.

**To avoid it,** keep the epoch and the batch in `State`, as [the documented loop](../../docs/training.md#a-loop-over-epochs) does.

**Test.** The scenario `survive_takes_back_late_position`.

**Fixed in 0.5,** where [the loop says where it may go on](../commits.md). The scenario of this name in `tests/bindings/torch/survive/scenarios` passes.
