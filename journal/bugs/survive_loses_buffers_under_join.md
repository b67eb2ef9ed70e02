# `survive` can lose the last update of the buffers under `join`

**How it shows.** As [survive_loses_last_update_of_buffers](survive_loses_last_update_of_buffers.md) did, if the loop runs under DistributedDataParallel's `join`. There it is the last rank's buffers that count.
By reading, so it does if that has another group than the default or a hook for its buffers, if a buffer has another size on rank 0, or if the loop changes one between the `backward` and the next `forward`.

**Found by** the author of that fix, of which this is the rest.

**Cause.** The update has not left its process.

**Open.** The fix adds a broadcast. A rank that has joined imitates only the collectives that torch knows of, so the ranks would disagree without any fault. And no call that all ranks make alike need follow a later change.

**To avoid it,** give all ranks as many batches, and do without `join`.

**Test.** `tests/bugs/survive_loses_buffers_under_join`.
