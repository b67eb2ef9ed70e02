# What happened

Two tasks awaited messages of one sender. The first matched a large message, and the second a small one, whose send succeeded. The sender was killed while the large one landed, and the first task was cancelled.
The second was given the small message, and nothing had said that one was missing before it. It showed in every run, from a named peer and from any. Without the cancellation the first task raised `PeerFailed`.

No confirmed message was lost, repeated or reordered. But [api.md](../../docs/api.md#python) says that it is as if the receive had never been posted, and then the second would have had the failure.

**Found by** the author of [python_given_up_receive_hides_gap](python_given_up_receive_hides_gap.md), and shown by its reviewer.

**Cause.** Only a failure ahead of an adopted message went back to its place. The binding took that of a message which was cut off for the sender's end, and kept it for a later poll.
The gap was also hidden if the later message had gone back or had been adopted, or if the receive that was cut off had to move up behind another.

**Fix.** A cut goes back like any other gap, but only if a later message of its sender is still to be shown. The binding knows those that unseen receives have, and `put_back` those that wait in the library.
A receive with a later message waits for the one that was cut off, as it does for one with a message.

**Rejected.** Giving every such failure back would fail a later receive from any peer whenever a sender died amid a message.

**Tests.** `tests/bindings/python/cut_messages.py`, where five of six cases fail without the fix, and the sixth shows that a last message fails no other receive. Also the scenario `python_given_up_receive_hides_cut`, and a case of `PutBack`.

**Cost.** None in speed. The binding does not tell a sender's lives apart. So if an unseen receive already has a message of the next life, the loss is reported ahead of that too, though it need not be.
