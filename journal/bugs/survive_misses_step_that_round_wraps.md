# An optimizer's `step` that a round wraps was neither restored nor refused

**Found by** an independent test of 7b46d8f8, made by a model. Step 4 wrapped `optimizer.step` to clip gradients. After a kill in step 7 all ranks trained on without that, with no error.

**Cause.** [The check for changed functions](survive_keeps_old_functions.md) looked only at the methods of modules.

**Fix.** It looks at an optimizer's too. One function now says, for this check and for the methods that `train` sets, whether an attribute replaces a method. A scheduler's wrapper and the object's own bound method do not.

**Cost.** A `step` that each round sets before its use is now refused, [as a `forward` is](survive_refuses_method_of_each_round.md).

**Test.** The scenario of this name.
