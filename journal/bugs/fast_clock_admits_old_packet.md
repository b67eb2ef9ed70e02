# What happened

If a peer's clock ran fast, a packet that was older than the peer timeout passed for younger: by 3.6 s after ten idle hours, at one part in 10,000. Found by reading.

**Cause.** `PeerClock` kept its bound for ever, and only a packet could show that the clocks had drifted.

**Fix.** It reads our own clock a thousandth fast, so the bound loosens while nothing renews it. Keeping the time of the bound would have taken the last 4 bytes that an idle peer may cost.

**Tests.** `PeerClock.AFastClockMakesNoOldPacketYoung` and `OldPackets.TheFirstPacketAfterDaysOfSilenceIsSentAgainAtOnce`.

**Cost.** After a silence of 2.4 hours, the first packet may be refused, which costs two round trips.
