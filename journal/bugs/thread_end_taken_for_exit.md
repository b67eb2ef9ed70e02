# What happened

A thread other than the main one forked. In the child it opened a domain, started another thread, and ended. The library took that for the child's exit, and some seconds later failed a send that was under way.

**Found by** a reviewer of exits and closing.

**Cause.** The destruction of the thread-local objects of a process's first thread was taken for an exit without a look at the stack. That holds for the thread of `main`, but in a forked child any thread can be the first.

**Fix.** It counts only if `exit` is among the callers, as for all other threads.

**Test.** The scenario `thread_end_taken_for_exit`.

**Cost.** None.
