# What happened

A loop put a set with colliding members, or a deque that held itself, into a list in its `State`. At the next failure every rank raised `ValueError`, and the training was lost.
A dictionary that held itself, or lists nested 150 deep, made each holder of the state raise in turn.

**Found by** the author of [another fix](python_saved_checkpoint_cannot_be_restored.md), who suspected it, and a reviewer.

**Cause.** [What cannot be copied](survive_loses_state_to_late_object.md) was found by writing each part of the state by itself. The reader has limits of its own, and parts that each pass may fail together.

**Fix.** The furthest rank loads what it has written before it sends that, and does the same for each part if it fails. If the parts still fail together, the attributes are added one at a time, and one that fails becomes a stand-in as a whole.
A rank that has the very same value keeps it, as before.

**Test.** `test_what_could_not_be_loaded_does_not_cost_the_rest` in `tests/bindings/torch/states.py`. A job of two ranks with such a set, of which one was killed, failed before and finishes now.

**Cost.** The furthest rank loads the state twice at each start and recovery. In the last resort it writes and loads it once for each attribute.
If a list that is nested too deeply also holds a model, [the training still ends with an error](survive_stands_in_for_model.md).
