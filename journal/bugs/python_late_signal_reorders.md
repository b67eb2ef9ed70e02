# What happened

**Open.** Ctrl-C came just as a `wait` was returning message 1. Another thread was shown message 2, and 1 went back and came after it. Nothing was lost.

**Cause.** The look that ends a wait lets the other threads go on. A handler may raise between that look and the return, and then the message is handed back.

**Attempts.** [python_signal_lets_thread_overtake](python_signal_lets_thread_overtake.md) shortened the window from 100 ms to microseconds. Its page argues that the rest cannot be closed: whichever step lets the others go on, a handler can raise after it.
That holds while they are let go inside `wait` and the message is handed back. It has not been tried to keep them until the waiter's next call, which would delay them by all that the waiter does meanwhile.

**Test.** `tests/bugs/python_late_signal_reorders`, an expected failure. A profiler's hook sends the signal inside the window.
