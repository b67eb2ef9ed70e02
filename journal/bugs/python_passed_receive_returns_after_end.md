# What happened

A receive that nobody was waiting for had a sender's last message, and a later one reported that sender's end. Then an earlier receive, with another sender's message, was given up. The first moved up, and gave its message back, which so came after the end.

**Found by** the author of another fix, while looking for the cause of [a failure of a random test](python_message_follows_end_rarely.md).

**Cause.** A message that passes such a receive settles it, so that it keeps what it has. A failure that passed it did not.

**Fix.** It does.

**Test.** `test_a_receive_that_a_senders_end_has_passed_keeps_its_message` in `tests/bindings/python/cancellation.py`. **Cost.** None.
