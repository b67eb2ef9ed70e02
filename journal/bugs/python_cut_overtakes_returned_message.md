# The failure of a sender's last message came ahead of an older message

**How it showed.** Two receives from any peer had matched a small message and a large one. The sender was killed while the large one landed, and the first receive was closed.
The second raised `PeerFailed`, and the small message came only afterwards. A program that took the failure for the sender's end never read it.

**Found by** [a reviewer](review-python-values.md) of [python_given_up_receive_hides_cut](python_given_up_receive_hides_cut.md), in 11 of 495 random runs. It is older than that fix.

**Cause.** The library takes a cut back only if a later message follows. Otherwise a receive from any peer kept its failure, and did not move up.

**Fix.** It moves up in any case, as one from a named peer does.

**Tests.** The scenario `python_cut_overtakes_returned_message`, and a case in `tests/bindings/python/cut_messages.py`.

**Cost.** No receive from any peer then fails for that last message, as if its sender had died before it matched. Its send never succeeded, and the event of the sender's failure comes as before.
