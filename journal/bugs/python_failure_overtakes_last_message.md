# What happened

A thread received from one sender until it got `peer_closed`. The sender's last message, which had been confirmed, was not among those it got. That came only to a receive that was posted after the failure.

**Cause.** The message had matched the receive of a task, which was then cancelled. [Messages waited for their turn](python_thread_overtakes_task.md), but a failure did not. Had the task's receive never been posted, the thread would have had the message first.

**Fix.** The failure of a named peer waits too, while a wait may still give back a message of that peer (`Receives::failure_has_turn`). That includes a failure that was kept for a poller, and a message whose completion nobody has recorded yet.
A claiming peek that had found nothing starts over when a message comes back. A revocation waits for nothing.

A failure must come within 10 s. So it passes a receive that has had its message for the peer timeout, and that message is still kept.

**Tests.** Three cases in `tests/bindings/python/cancellation.py`, from `test_the_end_of_a_sender_is_not_shown_while_a_task_may_give_its_last_message_back` on.

**Cost.** A blocked loop that holds a peer's message delays the news of that peer's exit by up to the peer timeout. Each receive that ends reads the clock.
