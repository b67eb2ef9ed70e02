# What happened

A sender posted a send and then an inject, and closed before either was received. The send was lost, and the inject was adopted. A receive or peek for the first was given up unseen.
The next receive got the inject, and nothing said that a message was missing before it.

**Found by** a reviewer, while looking for the cause of [python_message_follows_end_rarely](python_message_follows_end_rarely.md).

**Cause.** A message that is lost ahead of an adopted one [fails the one receive that would have had it](finalize_drops_sent_messages.md). The binding took that failure for the sender's end, which any later receive would meet again, and dropped it.

**Fix.** Such a failure has its message's place, and goes back to it as a truncated message does (`Endpoint::put_back`). So does that of a claim which is lost ahead of an adopted message.

**Test.** `test_a_lost_message_is_reported_in_its_place_though_its_receive_is_given_up` in `tests/bindings/python/cancellation.py`.

**Cost.** None in speed. The completion of a peek that meets such a gap has a `claim`, and that of such a `receive_claimed` has the message's size.

**Fixed later:** [the same for a message that is cut off while it lands](python_given_up_receive_hides_cut.md).
