# Data could join a burst for which the staging ring had no room

**How it showed.** Found by reading, and then shown by the test below.

**Cause.** The ACK frame that ends a turn may begin a burst without asking for room, since room for one small packet is always kept. Once packets have shrunk to 512 bytes, a padded probe is a full packet, and so later data joined its burst,
also without asking. That could write past the end of the ring, or over packets that the device had yet to send.

**Fix.** A burst knows for how many packets it has room. One that a trailing packet begins takes no second.

**Test.** `PacketBuilder.NoDataJoinsTheBurstOfAFullTrailingPacketWhenTheRingIsFull` in `tests/reliable`.

**Cost.** None.
