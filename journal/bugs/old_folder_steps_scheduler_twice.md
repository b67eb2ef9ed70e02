# An earlier folder at an epoch's end repeated its last update

**Found by** a model that tested the upgrade from c69290e7. A loop with `if step % 3 == 2 or batch.ends_epoch: update()` stepped its scheduler once too often.

**Cause.** [The round that ends the epoch](old_epoch_folder_does_not_resume.md) kept all that followed the first test. An optimizer without gradients changes no parameter, so nothing refused it.

**Fix.** The state goes back to the commit again at a test that follows an optimizer's step. Without such a test, a scheduler's step is refused.

**Failed attempt.** Undoing that step lost it in a loop whose scheduler steps once in each epoch, as another tester showed.

**Test.** The scenario of this name.
