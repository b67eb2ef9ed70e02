# After a failure, a variable named a part that had left the state

**Found by** a model that tested the fixes of `survive`. `train` took `group = state.optimizer.param_groups[0]` before its loop, and again when a round made a new optimizer. After a failure the rate no longer changed, with no error. A teacher's list of parameters and `losses = state.losses = []` failed alike.

**Cause.** A new optimizer or model was restored into the first one, but its parts were made anew. New data were made anew twice, before `train` and as its loop began.

**First fix, for data.** The second load fills the data that the first has made. At first that could merge a list with one that had moved into a history, as a tester showed.

**Failed attempt, for the rest.** The parts of a new model or optimizer were restored into the first one's, if the program's variables no longer reached those. A tester's closure still held them, and got other weights, so that was undone.
Whether a variable has gone over to the new part is [state outside `State`](survive_misses_state_outside.md). Refusing each that does was rejected, since most are as harmless as the `p` of `for p in model.parameters()`.

**Fix.** On [the one path](../one-path.md), the commit is loaded only once. A round that replaces a model or an optimizer is refused. So is a variable that named a part of the state as the loop began, and now names the new object in that very place, which spares the `p` of a loop over parameters.

**Test.** The scenario of this name has the data, and `survive_detaches_parts_of_new_optimizer` the rest.
