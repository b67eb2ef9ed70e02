# What happened

**How it showed.** A process waited for a neighbour, and was stopped for 6 s. Early in that pause the neighbour sent it a message, or only a probe, and
then stopped for good. The error came 14.5 s later. Over UDP it came after 9.1 s.

**Cause.** Shared memory counted a frame as a proof of life as of when it was read. The fixes of [own_pause_delays_error](own_pause_delays_error.md) and
[full_ring_renews_deadline](full_ring_renews_deadline.md) both left that.

**Fix.** A frame is a proof as of the previous look at the rings, since all that is known is that it was written after that.

**Test.** `Session.AFrameThatWaitedThroughOurOwnPauseDoesNotRenewTheDeadline`. Between real processes, with pauses of 3, 6 and 8 s, the error now comes within 9.5 s.

**Cost.** One store in each poll. A process that sleeps between a neighbour's rare frames may probe it where it did not, at most about twice a second.
