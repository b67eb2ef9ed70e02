# A machine that was suspended takes the packets in its sockets for young

**How it showed.** By reading. No machine was suspended to try it.

**Cause.** A packet's age is bounded by our monotonic clock, which stands still during a suspension. So a packet that had waited in the socket meanwhile passed for as young as it was before, whatever had become of its sender.

**Fix.** The wall clock leaps forward against the monotonic one on waking, which the reader of the socket already notices. It now drops the packets whose kernel stamps can be from before that leap. A live peer sends them again.

**Test.** `ArrivalClock.TellsWhichPacketsMayHaveWaitedThroughASuspension`.

**Cost.** Setting the time forward loses what waits in the socket, once.

**Limit.** A virtual machine all of whose clocks were stopped, and are not set right before it reads, cannot know of it. Nor are packets dropped that had already been read.
