# Survivors lose one of two wrappers of a method

**Found by** the model that fixed [survive_drops_wrapped_step_under_scheduler](survive_drops_wrapped_step_under_scheduler.md). If `train` replaces one method both once in each process and in each call, survivors have only the second wrapper, with no error. On a86206d6 they had the second one twice, unless the program looked for it first.

**Cause.** [The check for a missing method](../methods-of-train.md) goes by its name. The variable that guards the first wrap is [state outside `State`](survive_misses_state_outside.md).

**Why it stayed open at first.** No fix has been tried. The wrappers of two calls would have to be compared, and right ones differ too: they hold each call's groups, sizes and DistributedDataParallel.

**Fix.** On [the one path](../one-path.md), the first loop refuses any method that `train` has left on an object from before `survive`.

**Test.** The scenario of this name.
