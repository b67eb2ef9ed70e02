# `survive` lost batches that had no optimizer's step

**How it showed.** A loop stepped after every second batch, or left one step out. After a failure in the next batch, the weights silently differed from those of a run without faults.

**Found by** a tester of the clients.

**Cause.** The gradients and buffers went back to the first batch of the step, and `state.batch` did not.

**Fix.** [The whole state goes back](survive_repeats_early_changes.md) to the start of the step. That page has the cost.

**Test.** The scenario `survive_mistakes_batches_for_steps`.
