# A stranger altered a message through a relay that had restarted

**How it showed.** Another user held a dead relay's port for half a second, changed a packet that came there, and sent it to the relay's next life. The receiver got the altered message, and the send succeeded.

**Cause.** An envelope's tag did not cover its packet, and a CRC under an XOR mask can be mended without knowing the mask.

**Fix.** On the way to a relay the tag is an HMAC-SHA-256 (OpenSSL's SHA-256, as for hellos) that covers the whole packet and any hello behind it. The relay verifies every packet, and no longer skips an envelope that it has just seen.
An unaltered copy can still be sent through the relay later. The receiver treats that as any late or repeated packet.

**Tests.** `RelayPort.ARelayForwardsNoPacketThatWasAltered` in `tests/security`, and the scenario `restarted_relay_forwards_forgery`. No size or offset has changed, so that check makes the same attack as before.

**Cost.** One HMAC for each packet on a detour, at the sender and at the relay. Such packets are copied, and never lent to a device. Wire version 4.
