# Over shared memory, a dead life's write, atomic and message took effect long after its restart

**How it showed.** A receiver was paused. A process on its machine sent, wrote and added to it, was killed, and restarted. The receiver woke 12 s later, and applied all three. Over the network they were refused.

**Found by** a tester of the core.

**Cause.** [The bound on a packet's age](old_life_packet_applied.md) is for datagrams. A ring was read whatever its age, and even drained when its writer was known to be dead.

**Fix.** Open sessions are looked at twice in each peer timeout, so only a pause leaves old frames. After a gap of a whole timeout, and at the end of a handshake, the transport asks whether a peer still exists before it reads that ring.
If the peer has crashed, the session ends unread. What a peer has left that closed in good order, or went on to another epoch, is still delivered.

**Tests.** The scenario `old_life_ring_applied`, `LongPause.AWriteOfASenderThatHasDiedDoesNotLand` and `LongPauseInMemory.WhatAnOrderlyCloseHasLeftStillLands`.

**Cost.** One reading of the coarse clock whenever a ring has news, since the pause may come in the middle of a pass. One system call for each new session.
Frames bear no time, so those of a peer that crashed just before the receiver woke are lost too, its last acknowledgements included. None of that had been confirmed.
