# What happened

A made-up packet of 13 bytes, in the name of a peer that was on a detour, drew an answer of 74. No unauthenticated packet may draw a larger one.

**Cause.** A no-session or a refusal took the peer's present path, and so its envelope.

**Fix.** The answer to a packet that is smaller than that goes bare, and by the direct path. Such a packet cannot have come in an envelope.

**Test.** `Amplification.AMadeUpPacketInTheNameOfAPeerOnADetourDrawsNoLargerAnswer`.

**Cost.** If only the way back needs a detour, the answer to a small packet is lost. Padded probes are still answered.
