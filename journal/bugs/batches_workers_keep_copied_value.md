# The workers of `state.batches` kept an old copy of a value of the state

**Found by** a model that followed up an untraced report. `train` set `dataset.scale = state.scale` before its loop and in each round. With workers, one kill gave other weights and no error. So did a data set that read a property of a subclass of `State`.

**Cause.** [The earlier fix](batches_workers_see_newer_data_set.md) watched only the state's own objects, and did not look into its class.

**Fix.** A worker's batch is also used only while the variables of the data set, of its transforms and of what those refer to have the values with which it was forked. Only the rank's own count, since a worker may open a file on its first use.
The elements of containers, arrays and tensors outside `State` are not compared, since they may be the whole data set. They are [state outside `State`](survive_misses_state_outside.md).

**Test.** The scenario of this name.
