# After its own long pause, a receiver matched a dead life's waiting message with a new receive

**How it showed.** A message waited unmatched. Its receiver was paused, and its sender was killed and restarted. The receiver woke 12 s later, posted a receive, and got the old life's message.

**Found by** a tester of the core.

**Cause.** A waiting message goes when its session ends. A process that wakes first listens for some seconds, and meanwhile a receive took the message at once.

**Fix.** If the sender was last known to be alive over a peer timeout ago, a receive takes only the message's header, and pulls the bytes, as it does when the budget for them is spent.
A sender that lives answers. Otherwise the receive fails with the session. Messages that were adopted at an orderly close need no sender, and are delivered as before.

**Tests.** The scenario `paused_receiver_takes_old_message`, and `LongPause.AWaitingMessage*`.

**Cost.** One reading of the coarse clock for each receive that finds its message waiting. After a long pause, a round trip for each such receive, until the sender has answered.
A receive from any peer that has matched the dead life's message fails, and does not go on to the new life's.

**Since replaced.** A peek still showed the header, and a receive that took no bytes still succeeded. [The fix for those](paused_receiver_peeks_at_old_message.md) waits for the sender without pulling.

**Weighed, and not built.** Hiding the messages until the sender has answered would need a second round of matching, with an order of its own. Ending the session on waking would fail a job that was suspended as a whole.
