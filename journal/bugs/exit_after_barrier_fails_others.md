# What happened

A rank left by `_exit` after `Job::barrier` with its last ACK lost, and 8.5 s later another rank's barrier failed.

**Cause.** The barrier waited for that ACK, even before it passed the result down the tree. Meanwhile an earlier buffered send, which lacked the same ACK, failed the group.

**Fix.** The algorithm no longer waits for the sends of a confirmed tree exchange; only the call does. A call whose algorithm has finished is not aborted.

**Test.** The scenario `exit_after_barrier_fails_others`: 0 of 80 jobs.

**Cost.** `Job::barrier` and `Job::all_gather` copy what they send in the tree, at most 16 KiB for each neighbour.
