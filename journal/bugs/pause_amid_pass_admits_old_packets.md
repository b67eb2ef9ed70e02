# A pause in the middle of a pass made old packets pass for young

**How it showed.** A receiver into which a third process streamed writes was paused for 12 s. In one pause of eight it then applied the message, write and atomic of a life that had died meanwhile. A pass of progress reads the clock, and then the socket. A process that was stopped between the two judged the packets that had waited through its pause by the time before it.

**Found by** a tester of the core, and from reading by the author of [the same fix for shared memory](old_life_ring_applied.md).

**Cause.** [A packet's age](old_life_packet_applied.md) was counted to the beginning of the pass, and not to when it was read.

**Fix.** The clock that tells ages is read again after each batch. The short path is skipped if that shows the pass to be late.

**Tests.** The scenario `pause_amid_pass_admits_old_packets`, which stops the receiver just before it reads the socket, and `OldPackets.APauseBetweenReadingTheClockAndReadingTheSocketCounts`.

**Cost.** One reading of the coarse clock for each batch.

**Limit.** A pause that begins after that reading delays packets that were young when they were read.
