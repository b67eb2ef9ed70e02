# `_exit` after `Job::barrier` can fail an asynchronous call of another group

**Open.** This is what [the fix for the world](barrier_forgets_earlier_sends.md) leaves. With the scatter in a group from `split`, and 15% loss, a call failed in 6 of 24 jobs. `Job::close_groups` before the `_exit` avoids it.
**Found by** the author of that fix.

**Cause.** The leaver's call has ended, but its last message is lost, and the receiver has entered the barrier without it.

**Ways that were weighed,** and not built:

- The receiver cannot wait for its calls of other groups, since their members may start them only after the barrier.
- A flush before the barrier would wait a whole timeout for a dead rank, and the barrier then another.
- A flush after it would wait 8.5 s for a rank that has left by `_exit` with an acknowledgement held back, where no launcher proves that exit. That needs no loss.

**Test.** `tests/bugs/barrier_forgets_other_groups`, an expected failure.
