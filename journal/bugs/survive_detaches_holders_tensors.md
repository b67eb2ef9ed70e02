# After a failure, tensors that `train` had taken from an object no longer belonged to it

**Found by** an independent test of a86206d6, made by a model. An average of the weights had a `load_state_dict` that makes copies. `train` named its tensors before the loop, and after one kill the average never moved again.

**Cause.** The commit is loaded before `train`, and again as its loop begins.

**Failed attempt.** The second load left out an object whose `state_dict` was still the commit's. That [lost the place of a stream](survive_skips_load_of_reopened_stream.md), and was undone.
Moving the new tensors' elements into the old ones was rejected: if the rounds replace a tensor, the old one may be a constant of the program.
Letting the old tensors share the new ones' memory has that fault too, and would not help a variable that names the object's list, dictionary or array. Leaving the second load out for objects that hold only tensors and plain data would miss what their `load_state_dict` does elsewhere. Neither was built.

**Fix.** On [the one path](../one-path.md), a first call loads too. It keeps weak references to the object's tensors, and is refused if one that the load has replaced is still alive. A `load_state_dict` that copies into its tensors is exact.

**Test.** The scenario of this name, and `survive_detaches_changed_holders_tensors`.
