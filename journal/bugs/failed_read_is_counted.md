# What happened

A peer's read was counted in `remote_reads` although its session had failed with the reply unacknowledged.

**Cause.** A read is counted when the transport returns the reply's payload, which it also does when a session ends.

**Fix.** `Replies` keeps a list of the replies in flight, and marks a peer's as lost when its session ends other than by that peer's
orderly close. A reply that the transport has no need to borrow (one of up to 40 bytes, or any in shared memory) is still counted when it leaves,
just as a write is counted when it has taken effect, whatever becomes of its response.

**Test.** `RemoteMemory.AReadIsNotCountedIfItsSessionFailsWithTheReplyInFlight`.

**Cost.** The end of a session walks the replies in flight.
