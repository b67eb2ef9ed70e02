# A failure amid a validation leaves the survivors' gradients turned off

**Found by** a model that tested the fixes of `survive`. A validation with an `all_reduce` lay between `torch.set_grad_enabled(False)` and `torch.set_grad_enabled(True)`. After one kill there, the survivor died of "element 0 of tensors does not require grad", and was restarted too.

**Cause.** `survive` did not put torch's grad mode back before it called `train` again.

**Fix.** Every call of `train` finds the grad mode and the default dtype as the first did, and its loop begins with those of the commit.

**Test.** The scenario `survivor_keeps_gradients_off`. In its control, the validation is within `with torch.no_grad()`.
