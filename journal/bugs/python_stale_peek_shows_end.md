# What happened

A peek found nothing. Its peer then sent a last message and closed, and only then was the peek waited for. It raised `PeerFailed`, and the message came after that.

**Found by** the author of another fix, while looking for the cause of a failure of `tests/bindings/python/everything_at_once.py`.

**Cause.** A peek that has found nothing shows the failure that is kept for its poller. But its answer could be older than the failure.

**Fix.** Such a peek is posted again, behind all other receives, unless the failure was known when it was posted.

**Test.** `test_a_peek_that_was_too_early_for_the_last_message_does_not_show_the_end_before_it` in `tests/bindings/python/cancellation.py`. **Cost.** One more peek for a failure.
