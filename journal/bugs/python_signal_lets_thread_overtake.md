# What happened

Ctrl-C came during a `wait`, and then two messages. Another thread was shown the second, and the first came after it.

**Cause.** A wait sleeps for up to 100 ms between its checks for signals. If a message ended that sleep, it took the message, and with that let the others go on. Only then did the handler run, and the message went back.

**Fix.** Handlers run before each look, while the receive still leads.

A signal can still come in the microseconds between the look and the return to Python. The message then goes back, as before, and another thread may have been shown a later one by then.
No order can be kept there: by the time that Python raises, the wait has ended with its message, just as if the signal had come in the caller's next line. That is [an open bug](python_late_signal_reorders.md).

**Test.** `test_no_thread_overtakes_a_wait_whose_signal_came_before_its_message` in `tests/bindings/python/cancellation.py`. **Cost.** One test of a flag for each look.
