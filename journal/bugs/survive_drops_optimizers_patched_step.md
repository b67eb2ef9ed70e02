# Survivors lost an optimizer's `step` that `train` wraps only once

**Found by** a model that tested 0b264fd0, which had caused it. There was no error.

**Cause.** A failure [takes back the methods that `train` has set](survive_wraps_forward_twice.md), but only a module's was missed if a later call did not set it again.

**Fix.** That is an error for an optimizer too. That [ends programs that had been exact](survive_refuses_method_set_once.md).

**Test.** `survive_keeps_old_functions` has the error.
