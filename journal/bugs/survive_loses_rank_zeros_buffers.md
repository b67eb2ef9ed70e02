# `survive` lost the buffers of rank 0

**How it showed.** Rank 0 was killed amid a step. Batch normalization's running statistics then differed from those of a run without faults, and with `FakeQuantize` the weights did too.

**Found by** a tester of the clients.

**Cause.** DistributedDataParallel broadcasts rank 0's buffers as its `forward` begins, so only those count. A survivor had copied its own before that, put them back, and gave them to everybody.

**Fix.** After a step's first broadcast, the snapshot takes the new values of the buffers that the step had not yet changed.
For a short while a rank that had started its next step was preferred as the giver of the state. That could pass over rank 0, and is gone.

**Test.** The scenario `survive_loses_rank_zeros_buffers`.

**Cost.** Each step compares and copies the buffers once more, and each call of a module has a second hook. That was not measured.

[A failure before that broadcast](survive_loses_last_update_of_buffers.md) needed another fix.
