# A method that `train` sets once was missing until the loop began

**Found by** an independent test, made by a model. 9199e379 had caused it. `train` wrapped `forward` once in each process and computed targets with it, or wrapped `step` and kept it in a variable. One kill gave other weights, with no error.

**Cause.** A failure took the method back, and only the loop gave it back. In between, a survivor's set-up used the class's method and a replacement's the wrapper.

**Fix.** [No method is given back](../methods-of-train.md), and a call that has not set it again is refused. That holds in a job that has shrunk too, and for a call that returns without a loop.

**Cost.** [Such a program's survivors end with an error](survive_refuses_method_set_once.md).

**Tests.** The scenario of this name. `survive_drops_wrapped_step_under_scheduler` has the call without a loop.
