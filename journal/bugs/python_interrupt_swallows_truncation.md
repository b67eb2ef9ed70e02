# What happened

In a loop of receives under frequent interrupts, now and then a truncated message was reported by no receive, though its send may have succeeded.

**Cause.** A signal's handler may raise just after the wait has taken its result, which is then taken back. That was done only for a success.

**Fix.** What is left of a truncated message goes back too, [as it does elsewhere](python_truncation_swallowed.md), unless the exception is that `Truncated` itself.

**Test.** `test_so_does_a_wait_that_is_interrupted_as_it_returns` in `tests/bindings/python/cancellation.py`. **Cost.** None.
