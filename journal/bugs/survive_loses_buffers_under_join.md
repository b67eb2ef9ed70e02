# `survive` can lose the last update of the buffers under `join`

**How it shows.** As [survive_loses_last_update_of_buffers](survive_loses_last_update_of_buffers.md) did, if the loop runs under DistributedDataParallel's `join`. There it is the last rank's buffers that count.
By reading, so it does if that has another group than the default or a hook for its buffers, if a buffer has another size on rank 0, or if the loop changes one between the `backward` and the next `forward`.

**Found by** the author of that fix, of which this is the rest.

**Cause.** The update has not left its process.

**Why it stayed open in 0.4.** The fix adds a broadcast. A rank that has joined imitates only the collectives that torch knows of, so the ranks would disagree without any fault. And no call that all ranks make alike need follow a later change.

**Attempts that failed.** The last rank that still trains sent its buffers, and a rank that had joined imitated that broadcast along with the gradients' all-reduce. The test's loop became exact.

- With a patch of each DistributedDataParallel as it is called, a job failed without any fault if a rank had no batch at all.
- With a patch of torch's class that job ran. But if the last rank was lost just after its last batch, the others silently took its buffers in place of their own. That loop is exact without the patch.
  Whose buffers count depends on who has a next batch, which no rank knows during the step.

**To avoid it,** give all ranks as many batches, and do without `join`.

**Test.** The scenario `survive_loses_buffers_under_join`.

**Fixed in 0.5,** where [the loop says where it may go on](../commits.md). The scenario of this name in `tests/bindings/torch/survive/scenarios` passes.
