# `survive` forbade tensors of integers to be resized

**How it showed.** A model with a `FakeQuantize` for each channel was in an object with `state_dict`. Its first `forward` ended the job with "Trying to resize storage that is not resizable", without any fault.
That was a regression of [survive_repeats_early_changes](survive_repeats_early_changes.md).

**Found by** [a reviewer](review-snapshots.md) of that fix.

**Cause.** The loop's position was read with `Tensor.numpy`, which has that effect.

**Fix.** It is read from a copy, which is all that the fix costs.

**Test.** `test_a_tensor_of_integers_can_still_be_resized` in `tests/bindings/torch/loops.py`.
