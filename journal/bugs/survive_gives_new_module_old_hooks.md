# After a failure, a new module had the hooks of the one that it had replaced

**Found by** the model that fixed [survive_keeps_old_functions](survive_keeps_old_functions.md). A teacher that was copied from a model with a hook lost that, and a new layer got the old one's, with no error.

**Cause.** A new module is restored into the first one, and commits did not say which hooks it had.

**Fix.** Format 5 names each of its hooks by the place at which the state had a like one as the loop began, and the first module is given those. A hook that has no such place is refused by the next commit. That includes a copy's hook that is bound to copies of other tensors or modules, unless the first one had it too.

**Failed attempt.** Refusing every difference ended loops that keep a copy of their best model.

**Test.** The scenario of this name.
