# After its own long pause, a peek or an empty receive still got a dead life's waiting message

**How it showed.** As in [paused_receiver_takes_old_message](paused_receiver_takes_old_message.md), but with a peek, a discard or a message without bytes.

**Found by** the author of that fix, and reproduced by [a reviewer](review-incarnations.md).

**Cause.** That fix pulled the bytes again, which proves nothing if there are none to pull.

**Fix.** The pull is deleted. If the sender was last known to be alive over a peer timeout ago, the message matches as ever, but the completion waits for the sender's next record, for which a ping asks. If the session ends first, the operation fails.

**Tests.** The scenario `paused_receiver_peeks_at_old_message`, `LongPause.NoPeekOrEmptyReceive*` and `LongPause.PeeksAndEmptyReceives*`.

**Cost.** One test of a flag for each record, receive and peek, and one reading of the coarse clock for a peek that finds a message.
After a long pause such a peek takes a round trip, or fails with its sender within 5.5 s, also if it named no peer. A receive that fails so may have the old bytes in its buffer.
