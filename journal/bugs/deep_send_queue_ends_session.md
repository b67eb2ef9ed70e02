# What happened

A sender with the deepest queue posted five million messages before it waited. Its healthy receiver ended the session.

**Cause.** A post takes nothing in, so delivery ACKs piled up at the receiver, which took two million for a sign of a hostile peer.

**Fix.** The cap is now what the protocol allows: one response for each of the 2^24 operations that a sender can have pending. No honest
sender can reach it, however slowly it reads or however slow the way back is.

**Tests.** `Room.ASenderMayLeaveTheDeliveryAcksOfADeepQueueUnread`, and the scenario `deep_send_queue_ends_session`.

**Cost.** A holder of the key that never reads can make a receiver keep about 170 MB of responses in place of 15, provided that the
program receives some twenty million of its messages meanwhile. An honest sender costs the receiver 7 bytes for each 144 of its own.

**Rejected.** Reading no more from such a peer: two of them would wait for each other. Letting posts take arrivals in: that does nothing where
the way back is slower than the way there.
