# What happened

A thread that polled a sender by `peek`, without `claim`, got `peer_closed` while a task had that sender's last message. The task was then cancelled, and the message came after the failure.

**Cause.** [A failure waited for its turn](python_failure_overtakes_last_message.md) only in receives that can start over, and a peek that only looks was not counted among them.

**Fix.** That exception is deleted. Such a peek starts over like the others, if a message comes back before its result is shown.

**Test.** `test_nor_is_an_end_that_a_peek_finds` in `tests/bindings/python/cancellation.py`.

**Cost.** As for receives, a blocked loop that holds a peer's message delays the news of its exit by up to the peer timeout.
