# A message that was handed back hid its sender's death

**How it showed.** A loop polled a silent peer once a second. After 6 s it received another message of that peer, which an earlier receive had handed back. Its error then came after 16.2 s, and not 9.1.
If it kept giving up a receive for that other message, no error had come after 25 s.

**Found by** [a reviewer](review-python-last.md), while looking for the cause of [a late error in a chaos run](promise-check.md#a-chaos-run-of-1000-faults-at-2affb4cd).

**Cause.** Any success with a peer ended [its watch](python_poller_never_sees_death.md), and dropped a failure that was kept for the next poll. But a message that has been handed back succeeds without its sender.

**Fix.** Such a success leaves the watch as it is, as that of a peek does.

**Test.** The scenario `python_handed_back_message_hides_death`.

**Cost.** None.

**A suspicion that half held (K60).** By reading, taking an adopted message or discarding a claimed one would still end the watch. The scenario `python_leftover_hides_death` tries both. A discard [did so in some runs](python_leftover_hides_death.md). The sender of an adopted message has closed, so the first poll fails at once.
