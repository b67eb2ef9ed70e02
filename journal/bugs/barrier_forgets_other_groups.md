# `_exit` after `Job::barrier` could fail an asynchronous call of another group

**How it showed.** This is what [the fix for the world](barrier_forgets_earlier_sends.md) left. With the scatter in a group from `split`, and 15% loss, a call failed in 6 of 24 jobs.
**Found by** the author of that fix.

**Cause.** The leaver's call had ended, but its last message was lost, and the receiver had entered the barrier without it. The receiver cannot wait for its calls of other groups, since their members may start them only after the barrier.

**Fix.** The sender waits. After a call in another group, `Job::barrier` and `Job::all_gather` begin only once this rank's messages are delivered. All members have begun a call that has ended here, so that cannot deadlock.
The barrier is made first and held, so its watchdog finds a stopped rank in 8.5 s as before. Nobody can have left by then, so no acknowledgement is missed.

It does not wait if this rank has another call under way, since an exit is then a crash anyway. Nor does it wait for over 1 ms after a group has failed here, until all messages are once found delivered: those of a failed group may never be received.
Like `close_groups`, it waits for at most 10 s.

**Test.** The scenario `barrier_forgets_other_groups`. Calls that others start after the barrier, aborted groups, a second thread in another group, and stopped and killed ranks were tried beside the old code, and none was later.

**Cost.** Up to a round trip in such a barrier. 2,000 pairs of an `all_reduce` and a barrier took 1.18 s and not 1.06 s, in one run on a busy machine.
