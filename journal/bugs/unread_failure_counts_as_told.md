# A write landed in a successor while the failure that told of the restart lay unread

**How it showed.** A peer restarted and chose its old key again. A client's first write failed with `peer_restarted`, and its second, posted before it had read that failure, succeeded in the new life's memory.
So did the first write of a new endpoint, and a write that followed the unread failure of the old life's end. Emptying the queue before each write did not help, since the progress thread may fail the first just afterwards.

**Found by** [a reviewer](review-successors.md), from reading. Another reproduced it.

**Cause.** A failure counted as having told the caller as soon as it was queued.

**Fix.** For a caller that `reads_no_events`, and for an endpoint that was enabled after the failure, the next access looks whether a failure with that peer is still unread. If so, and the successor has been met, the access is refused with `peer_restarted`.
That tells the caller, so it happens once. If no successor has been met yet, the access fails if it finds one. `restarted` or a new name ends all this, and a successor that draws its keys is exempt from the refusal.

The plug-in takes failures from the queue before its client reads them, and says so by `CompletionQueue::set_holding_failures`.

**Tests.** `UnreadFailure.*`, and `Incarnations.AFailureThatIsStillHeldForTheClient*`.

**Cost.** One more failed access, or two, for a client that knows of the restart in another way, such as from a counter, and leaves a failure unread. In the plug-in that may be any peer's failure. One new call in the interface.

**A failure that was destroyed unread (K15)** still counted as read, and so did one in another endpoint's `Request`. A `FailureSite` now keeps the request's state, and what its queue had left unread at its end. `UnreadFailure.OneThatIsDestroyedUnreadTellsNoEndpoint` failed in all three ways.

**Replaced.** A failure still counted as read while a device held its buffer. [One rule](../chosen-keys.md) has now replaced all of the above: no failure counts as telling the caller, and accesses fail until it names the successor. The tests are `ChosenKey.*`.
