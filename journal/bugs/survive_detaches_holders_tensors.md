# After a failure, tensors that `train` had taken from an object no longer belonged to it

**Found by** an independent test of a86206d6, made by a model. An average of the weights had a `load_state_dict` that makes copies. `train` named its tensors before the loop, and after one kill the average never moved again.

**Cause.** The commit is loaded before `train`, and again as its loop begins.

**Failed attempt.** The second load left out an object whose `state_dict` was still the commit's. That [lost the place of a stream](survive_skips_load_of_reopened_stream.md), and was undone.
Moving the new tensors' elements into the old ones was rejected: if the rounds replace a tensor, the old one may be a constant of the program.

**Test.** The scenario of this name is expected to fail.
