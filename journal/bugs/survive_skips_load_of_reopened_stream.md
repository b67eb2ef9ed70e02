# A stream that `train` opens before its loop began again after a failure

**Found by** a model that tested 0b264fd0, which had caused it. There was no error.

**Cause.** The loop [did not load an object whose `state_dict` was still the commit's](survive_detaches_holders_tensors.md), and so left out the stream's seek.

**Fix.** That change was undone.

**Test.** The scenario of this name.
