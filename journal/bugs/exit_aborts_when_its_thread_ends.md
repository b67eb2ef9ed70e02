# What happened

A thread called `exit`, and a handler ended that thread with `pthread_exit`. The process was aborted. Now and then it was also aborted if the thread had been canceled before it called `exit`.

**Cause.** The library's [definition of `exit`](exit_serves_freed_memory_in_calls.md) was `noexcept`, like the declaration, and the end of a thread unwinds its stack. And the steps of an exit join a thread, which is a cancellation point.

**Fix.** The definition has another name in the source, and may be unwound. A request to cancel stays pending during the steps.

**Test.** The scenario `exit_aborts_when_its_thread_ends`.

**Cost.** None.
