# `Job::barrier` told of a failure only after an earlier call had ended

**How it showed.** A large asynchronous scatter was under way between two ranks when a third died or stopped. Their `Job::barrier` failed only once the scatter had ended, after 35 and 65 s.
**Found by** a tester of [barrier_forgets_earlier_sends](barrier_forgets_earlier_sends.md), whose fix caused it.

**Cause.** A barrier that waits for earlier calls has posted nothing, so it watched nobody. Nor did it take the messages of ranks that had begun theirs, and a failed call ends only when its sends do.

**Fix.** The watchdog also watches members for a call that has yet to begin. Nobody can have finished such a call, so a departure fails it too.
While its earlier calls go on, a member refuses the messages of the call that has failed. Watching alone left up to four ranks of 19 waiting.

**Test.** The scenario `held_barrier_misses_failure`. It fails without either half.

**Cost.** Up to eight watches, as for any call that waits. Such a barrier can take two seconds to tell of an exit.
