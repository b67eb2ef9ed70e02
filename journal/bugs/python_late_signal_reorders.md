# What happened

Ctrl-C came just as a `wait` was returning message 1. Another thread was shown message 2, and 1 went back and came after it. Nothing was lost. `next_write` did the same.

**Found by** [the review of the changed tests](review-tests.md).

**Cause.** The look that ended a wait let the other threads go on. A handler could raise between that look and the return, and then the message was handed back.

**Fix.** Inside a wait, a look only *offers* the message, and the receive still leads. The wait's last step accepts it, and lets the others go on. That step assigns to an attribute, and is no call:
CPython runs handlers after a call, at the start of a function and at a backward jump, and none of these lies between the assignment and the caller's frame.
So a handler raises either before it, and the message goes back ahead of all others, or in the caller, which has the result. Nothing that has been shown is ever taken back, and `unsee` is gone.

**Attempts that failed.** [python_signal_lets_thread_overtake](python_signal_lets_thread_overtake.md) shortened the window to microseconds, and argued that a handler can raise after any step. That is true only of calls.

**Tests.** The scenario `python_late_signal_reorders`, in which a profiler's hook sends the signal inside the window; `test_nor_one_whose_signal_comes_as_it_returns` in `tests/bindings/python/cancellation.py`;
`everything_at_once.py`, with 3,000 real signals a second.

**Cost.** About 0.1 µs for a wait. While a handler runs in that window, the other threads wait for it. The fix relies on where CPython 3.11 and later run handlers. A debugger's hook can raise at any line, and then the request keeps its message.
