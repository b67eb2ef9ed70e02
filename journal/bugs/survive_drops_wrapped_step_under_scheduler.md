# Survivors lost an optimizer's wrapped `step` if it had a scheduler

**Found by** an independent test of 7b46d8f8, made by a model. 0b264fd0 had caused it. `train` wrapped `optimizer.step` once in each process, with `functools.wraps`. After one kill the ranks trained apart, with no error.

**Cause.** A failure [takes back the methods that `train` has set](survive_wraps_forward_twice.md). The check for a missing one spared a scheduler's own wrapper, which it knew by a mark that `functools.wraps` passes on.

**Fix.** The scheduler's wrapper is known by its globals. So the missing method is refused. 9199e379 gave it back instead as the loop began, which [was too late](survive_gives_method_back_too_late.md).

**What is not seen** is [a second wrapper of the same method](survive_drops_one_of_two_wrappers.md).

**Test.** The scenario of this name.
