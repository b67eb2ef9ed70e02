# What happened

**How it showed.** A thread's injects were lost, and another thread's flush took the failure. The first thread then closed the endpoint, and its report was clean.

**Cause.** The fix of [flush_succeeds_for_lost_inject](flush_succeeds_for_lost_inject.md) kept a failure for the poster's next `flush`, but not for its `close`.

**Fix.** The report also counts the caller's own lost injects that only other threads have been told of.

**Test.** `Threads.CloseCountsTheCallersLostInjectsWhoeverHasFlushed`.

**Cost.** A flush that finds a new failure walks the threads that have yet to be told of one.
