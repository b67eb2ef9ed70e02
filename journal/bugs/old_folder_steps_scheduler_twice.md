# An earlier folder at an epoch's end repeated its last update

**Found by** a model that tested the upgrade from c69290e7. A loop with `if step % 3 == 2 or batch.ends_epoch: update()` stepped its scheduler once too often.

**Cause.** [The round that ends the epoch](old_epoch_folder_does_not_resume.md) kept all that followed the first test. An optimizer without gradients changes no parameter, so nothing refused it.

**Fix.** The state goes back to the commit again after each step of an optimizer. One that changes a parameter after a test is still refused.

**Test.** The scenario of this name.
