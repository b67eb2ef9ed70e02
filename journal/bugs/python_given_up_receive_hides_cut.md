# What happened

**Open.** Two tasks awaited messages of one sender. The first matched a large message, and the second a small one, whose send succeeded. The sender was killed while the large one landed, and the first task was cancelled.
The second was given the small message, and nothing had said that one was missing before it. It shows in every run, from a named peer and from any. Without the cancellation the first task raises `PeerFailed`.

No confirmed message is lost, repeated or reordered. But [api.md](../../docs/api.md#python) says that it is as if the receive had never been posted, and then the second would have had the failure.

**Found by** the author of [python_given_up_receive_hides_gap](python_given_up_receive_hides_gap.md), and shown by its reviewer.

**Cause.** Only a failure ahead of an adopted message goes back to its place. The binding takes that of a message which was cut off for the sender's end, and keeps it for a later poll.

**Attempts.** Giving every such failure back was rejected: it would fail a later receive from any peer whenever a sender died amid a message, even after its restart.
Not tried: to give it back only if a later message of that sender has matched and is unseen, or has gone back. Later receives would also have to wait for it, as they do for a gap.

**Test.** `tests/bugs/python_given_up_receive_hides_cut`, an expected failure.
