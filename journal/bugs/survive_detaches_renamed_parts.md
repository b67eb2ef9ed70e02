# After a failure, a variable named a part that had left the state

**Found by** a model that tested the fixes of `survive`. `train` took `group = state.optimizer.param_groups[0]` before its loop, and again when a round made a new optimizer. After a failure the rate no longer changed, with no error. A teacher's list of parameters and `losses = state.losses = []` failed alike.

**Cause.** A new optimizer or model was restored into the first one, but its parts were made anew. New data were made anew twice, before `train` and as its loop began.

**Fix.** The second load fills the data that the first has made. The parts of a new model or optimizer are restored into the first one's, unless the program's variables still reach those at the commit.

**What is left** belongs to [state outside `State`](survive_misses_state_outside.md): a variable that goes over to a tensor of another shape, or away from one with hooks or a wrapper. Ranks may differ in what they still reach, and only some would then wrap the model again.
Refusing every variable that goes over to a new part was rejected, since most are as harmless as the `p` of `for p in model.parameters()`.

**Test.** The scenario of this name.
