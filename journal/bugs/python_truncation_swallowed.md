# What happened

A cancelled receive put back a message whose send had succeeded. A receive with too small a buffer then had it, and was dropped unseen. The message was gone, and neither side was told.

**Cause.** Only a whole message could be put back, so the result `truncated` went with its request.

**Fix.** What is left of a truncated message is put back too. The receive that gets it ends with `truncated`, whatever its own size.
Since [a later fix](python_later_short_receive_cuts_message.md), a message that was whole when it first went back stays whole.

**Test.** `test_a_truncation_is_reported_though_its_receive_is_given_up` in `tests/bindings/python/cancellation.py`.

**Cost.** None. The bytes that were cut off are lost, as with any truncation.
