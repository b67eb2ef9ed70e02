# Survivors lost an optimizer's wrapped `step` if it had a scheduler

**Found by** an independent test of 7b46d8f8, made by a model. 0b264fd0 had caused it. `train` wrapped `optimizer.step` once in each process, with `functools.wraps`. After one kill the ranks trained apart, with no error.

**Cause.** A failure [takes back the methods that `train` has set](survive_wraps_forward_twice.md). The check for a missing one spared a scheduler's own wrapper, which it knew by a mark that `functools.wraps` passes on.

**Fix.** The scheduler's wrapper is known by its globals. A method that a later call does not set again is also given back as its loop begins, so such a program is exact again, as on a86206d6. It stays an error if no loop of this process has begun with that method, as in a replacement whose `train` sets it only at step 0. A method that a failure interrupts before the loop may have been meant only for the set-up, so it is not given back.

**What is not seen.** If `train` wraps one method both once in each process and in each call, survivors have only the second wrapper. The variable that says whether the first has been set is [state outside `State`](survive_misses_state_outside.md).

**Test.** The scenario of this name.
