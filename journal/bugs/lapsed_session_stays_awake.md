# The first send after a partition fails, because stale packets kept a dead session from becoming dormant

**How it showed.** One side gave a session up in a partition. The other's first send after the healing failed with `session_reset` (also simulator seed 1000642163554).

**Cause.** Any packet kept a session from becoming dormant, even a late copy or one from a peer that could not hear us. So the send went into the dead session without asking first.

**Fix.** A peer counts as heard only on new data, or on the echo of a packet from the last half of the timeout, whether the session is dormant or not.

**Test.** The scenario `lapsed_session_stays_awake`.

**Cost.** A round trip before the first send to a peer whose answers take over 4.25 s.
