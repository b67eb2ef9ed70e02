# After a failure, tensors that `train` had taken from an object no longer belonged to it

**Found by** an independent test of a86206d6, made by a model. An average of the weights had a `load_state_dict` that makes copies. `train` named its tensors before the loop, and after one kill the average never moved again.

**Cause.** The commit is loaded before `train`, and again as its loop begins.

**Fix, in part.** The second load leaves an object out whose `state_dict` is still the commit's.

**What is left.** The object must be loaded if `train` has changed it before the loop, if it lies in a model, or if the name is older than its first load. Only its own code knows where the values belong.
Moving the new tensors' elements into the old ones was rejected: if the rounds replace a tensor, the old one may be a constant of the program.

**Tests.** The scenario of this name. `survive_detaches_changed_holders_tensors` is expected to fail.
