# `survive` gave up a step that it could have repeated

**How it showed.** A failure ended the job with the error that a step had already changed the weights, although no optimizer had run. Two loops did that, and both gave exact weights before [survive_keeps_half_a_step](survive_keeps_half_a_step.md) was fixed:

- one that accumulates gradients, with a `forward` that normalizes weights, as `Embedding(max_norm=...)` does;
- one that calls `backward` in a validation, and then prunes or averages weights, if the failure comes in the next step.

**Found by** [a reviewer](review-training.md).

**Cause.** Any change of a trained parameter since the first `backward` at that value of `state.step` counted as an update.

**Fix.** A recovery [goes back to a snapshot of the whole state](survive_repeats_early_changes.md), so nothing needs to be judged, and the error is gone. That page has the cost.

**Rejected.** To ignore what `forward` changes would apply a decay twice. To begin anew when `State` counts on would miss the first of two optimizers, in a loop that counts its updates.

**Test.** The scenario `survive_refuses_repeatable_step`.
