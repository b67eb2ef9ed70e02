# A commit saved a tensor that a collective was still writing

**Found by** a model that tried fresh loops under `survive`. A round started an `all_reduce` for which the next waited. One kill gave other weights, with no error.

**Cause.** Commits counted the messages in flight, but ignored pending collectives and receives.

**Fix.** After its vote, a commit waits for those and packs the state again. It refuses a collective that another rank has not started. The calls of other threads are left alone, since waiting for them ended jobs that use torch's `async_save`.

**What is left.** If the job has also posted a receive for a later round's message, no receive is waited for, since the ranks count only their totals. That receive is [state outside `State`](survive_misses_state_outside.md).

**Test.** The scenario of this name.
