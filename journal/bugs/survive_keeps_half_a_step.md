# What happened

After one killed rank, `sennit.torch.survive` ended with other weights than a run without faults, and said nothing. One loop used `LBFGS`, and another a `spectral_norm` layer.

**Found by** a tester of the clients.

**Cause.** Only the gradients of an interrupted step were taken back. But `forward` changes buffers, which may feed the weights, and `LBFGS` communicates between its updates of the weights.

**Fix.** The buffers are copied as a step begins its first `forward` for training, and put back after a failure. A rank whose weights have changed since the interrupted step's first `backward` does not give its state to the others.
If that leaves no rank, `survive` raises an error.

**Test.** The scenario `survive_keeps_half_a_step`. Unlike the tester's check, it accepts that error for `LBFGS`.

**Cost.** A model with buffers pays for one copy of them in each step, and for a hook at each call of a module. That was not measured. A loop that communicates between its updates no longer outlives a failure there.

**Rejected.** A copy of the weights and the optimizer at each step would undo that too, but would double every job's memory.

**This fix was not whole:** see [survive_misjudges_changed_weights](survive_misjudges_changed_weights.md), [survive_repeats_change_of_frozen_weights](survive_repeats_change_of_frozen_weights.md) and [survive_takes_back_too_much](survive_takes_back_too_much.md).

**Since then** [a snapshot of the whole state](survive_repeats_early_changes.md) has taken the place of this fix.
