# What happened

Ctrl-C came during a `wait`, and then two messages. Another thread was shown the second, and the first came after it.

**Cause.** A wait sleeps for up to 100 ms between its checks for signals. If a message ended that sleep, it took the message, and with that let the others go on. Only then did the handler run, and the message went back.

**Fix.** Handlers run before each look, while the receive still leads.

A signal could still come in the microseconds between the look and the return to Python. [A later fix](python_late_signal_reorders.md) closed that window, and replaced this one.

**Test.** `test_no_thread_overtakes_a_wait_whose_signal_came_before_its_message` in `tests/bindings/python/cancellation.py`. **Cost.** One test of a flag for each look.
