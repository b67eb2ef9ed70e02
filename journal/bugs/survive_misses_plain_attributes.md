# `survive` misses the plain attributes of modules

**How it shows.** A model counts its calls in `self.calls`, and its output depends on that. After a recovery the weights silently differ from those of a run without faults.

**Found by** a reviewer, as a case of [survive_repeats_early_changes](survive_repeats_early_changes.md).

**Cause.** A model's state is its `state_dict`, as for torch's own checkpoints. A replacement gets nothing else, and nothing else is taken back.

**Why it stayed open in 0.4.** Nothing tells such a count from an attribute that must not be copied. A module may hold its rank's number, or the length of a cache in a buffer that is not persistent. To restore half of such a pair
[killed every survivor](survive_takes_back_too_much.md).

**An attempt that failed.** A recovery took back and passed on the numbers and names that had changed since `survive` began, and only in modules that hold nothing else outside their `state_dict`.
That mended the count, and broke two programs that are exact now. A module that looks up its rank in its first `forward` silently got the giver's. One that keeps the key of a cache that lies elsewhere killed the replacement.
An error for such changes would end those two as well, and every job whose modules only keep statistics.

**To avoid it,** keep the value in a buffer, or give the module `get_extra_state` and `set_extra_state`.

**Test.** The scenario `survive_misses_plain_attributes`. The case `extra_state` of the scenario `survive_repeats_early_changes` shows the remedy.

**Fixed in 0.5,** where [the loop says where it may go on](../commits.md). The scenario of this name in `tests/bindings/torch/survive/scenarios` passes.
