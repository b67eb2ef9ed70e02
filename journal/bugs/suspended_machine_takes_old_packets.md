# A machine that was suspended takes the packets in its sockets for young

**How it showed.** First by reading. Then a receiver was stopped for 10 s, and its monotonic clock was set back by as much. It took a message whose sender had been silent for longer than the peer timeout.

**Found by** [a reviewer](review-security.md). The author of the test found the first fix incomplete.

**Cause.** A packet's age is bounded by our monotonic clock, which stands still during a suspension. So a packet that had waited meanwhile passed for as young as it was before, whatever had become of its sender.

**Fix.** The wall clock leaps forward against the monotonic one on waking. The reliable layer looks for such a leap after it has read a batch, and tells the ages of packets and hellos by a clock that includes the leaps.

**Tests.** The scenario `suspended_machine_takes_old_packets`, over `udp` and `direct`. `OldPackets.TheTimeForWhichTheReceiverWasSuspendedCounts` and the five after it.

**An attempt that failed.** The reader of the UDP socket dropped the packets whose kernel stamps could be from before the leap. That missed packets that had waited in the adapter or the hypervisor and were stamped later, which the check shows.
It is deleted, with its test `ArrivalClock.TellsWhichPacketsMayHaveWaitedThroughASuspension`.

**Cost.** One reading of the coarse wall clock for each batch. Setting the time forward looks like a suspension: packets take the general path for one peer timeout, and after a leap of more than that a session loses a round trip, and the endpoint answers introductions with a challenge.

**Limit.** A virtual machine all of whose clocks were stopped, and are not set right before it reads, cannot know of it. Nor are packets dropped that had already been read. No real machine was suspended.

**Why no fix is possible there.** Such a machine reads the same packets at the same times, by all its clocks, as one that was never suspended, and that one must deliver them. Asking the sender first does not help, since the suspension may begin just after the answer has arrived.
