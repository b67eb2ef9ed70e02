# `survive` dropped the gradients that an epoch's last batches had accumulated

**How it showed.** The guide's loop over epochs stepped after every second batch, and an epoch had an odd number. The last batch's gradients went into the next epoch's first step.
One kill in that step silently lost them. It was so at 962aafe too.

**Found by** a tester of `survive`.

**Cause.** The outer loop's jump back began a new start, although the step had already trained on a batch. A snapshot holds no gradients, and a recovery sets them to zeros.

**Fix.** If a round has left gradients at a new top, its snapshots are kept until the count, or until the gradients are seen to be cleared. A recovery goes back to them, and repeats the batch and the end of the epoch.
Before the new round's `backward` the loop may yet clear them, so it then goes back only if the position in `State` has changed.
A loop that clears them lost what rank 0's leftover batch had made of the buffers, since only a counted step's update was kept. Now that of any round before the top is.

**An attempt that failed.** To copy the gradients with the state made the test's first cases exact. But they differ between ranks under `no_sync`, and a loop that derives its batch from `state.step` would add them twice.

**Tests.** The scenario `survive_drops_carried_gradients`, and `test_a_step_goes_back_to_before_its_gradients_and_no_further` in `tests/bindings/torch/loops.py`.

**Cost.** Such a step holds one more copy of the state, and a recovery in it repeats the last epoch's validation. One rare loop has become wrong: it derives its epoch from `state.step`, counts something else in `State`,
has leftover batches, and fails in the next epoch before it has cleared their gradients. It loses the end of the epoch, as it [already did](survive_takes_back_late_position.md) after a failure in its validation.
