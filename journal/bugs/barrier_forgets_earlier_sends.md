# `_exit` after `Job::barrier` failed another rank's earlier, asynchronous call

**How it showed.** The root of a scatter waited for that call, passed the barrier and left by `_exit`. The others waited for their blocks only after the barrier. With 15% loss they got `peer_exited` in 13 of 24 jobs.
**Found by** a tester of the core.

**Cause.** The barrier confirms only its own messages. A rank whose calls block cannot enter it without the earlier ones, which hid that.

**Fix.** `Job::barrier` and `Job::all_gather` begin only once this rank's earlier calls of the world have ended. Every member has started those before, so that cannot deadlock. [Other groups](barrier_forgets_other_groups.md) were fixed later.

**Test.** The scenario `barrier_forgets_earlier_sends`.

**Cost.** Those two calls no longer overlap with earlier ones. `Group::barrier` still does. At first the wait [delayed errors](held_barrier_misses_failure.md).
