# A DistributedDataParallel from before a failure crashed the survivors, or let them train apart

**Found by** a model that followed up an untraced report. The wrapper was kept in a global.

**How it showed.** With `model = DistributedDataParallel(model)` and a model with buffers, every survivor died of `Closed`. If `train` made the wrapper only once, a job that had shrunk ended with other weights on each rank, and no error.
On PyTorch 1.13, a global wrapper beside a graph from before `survive` was refused after the failure.

**Cause.** A recovery took the old wrapper's group and its hooks away, but left it callable.

**Fix.** A wrapper serves only until the next failure. `Wrappers.retire` then frees its reducer, and makes its `forward` raise an error. A new wrapper around an old one wraps the model itself, as a replacement's does.

**Rejected.** Setting the old wrapper up again takes collectives, which would have to come just where the replacement makes its own. Nor can the error come before the failure, since only a second call shows whether `train` makes a new one.

**Tests.** The scenario of this name, and `a_wrapper_from_before_a_failure_is_refused`.
