# What happened

Threads and tasks competed for the messages of senders that closed or were killed. A receive raised `PeerFailed`, and a later one got a message of that sender.
`tests/bindings/python/everything_at_once.py` failed so in about one run in a hundred, and only over UDP.

**Found by** the author of another fix.

**Cause.** The test's. It was made to record each failure, and showed twice in 135 runs. Both times a peek had claimed a large message, another receive had then matched a later, small one, and the sender had been killed.
`receive_claimed` failed with `peer_exited`, since the rest of the large message could not come, and the test took that for the sender's end. But that call can match nothing but its own message.

A plain receive that has matched a large message fails in the same way. Its failure is right where it is. The later message has matched and must be delivered, and a failure that came only after it would hide the gap before it.
[api.md](../../docs/api.md#python) had not told the two kinds of failure apart, and now does.

**Fix.** The test takes every failure for the sender's end, unless its receive had a message: it was claimed, or has a `message_size`. It does so in every run in which an address names one life, and `JUDGE_ENDS` is gone.
So is the check in `tests/bugs`, which only set that switch.

The search found three real bugs: [python_passed_receive_returns_after_end](python_passed_receive_returns_after_end.md), [python_stale_peek_shows_end](python_stale_peek_shows_end.md) and [python_given_up_receive_hides_gap](python_given_up_receive_hides_gap.md).

**Test.** `test_the_failure_of_a_claimed_message_is_not_its_senders_end` in `tests/bindings/python/cancellation.py` takes those steps one by one. **Cost.** None.

**Rejected.** A plain receive whose message is cut off could start over, and so fail only after the last message. That does nothing for `receive_claimed`, and gives the program a message before it knows that an earlier one is lost.
