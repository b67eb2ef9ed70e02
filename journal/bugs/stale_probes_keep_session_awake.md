# A send some seconds after a long pause fails with `session_reset`

**How it showed.** A process woke from a pause of 12 s, and read the probes of a peer that had meanwhile given it up. Its answer was lost, as the reset had been. A send 3.5 s later went into the dead session.

**Cause.** The rest of [lapsed_session_stays_awake](lapsed_session_stays_awake.md). An active session remembered only *that* it had heard its peer. When it was taken back, the time of its last packet, of any kind
and in either direction, was recorded as the time at which the peer was last heard.

**Fix.** It remembers *when*: the arrival of the last packet that showed the peer to hold the session.

**Test.** `LongPause.OldProbesThatAreReadOnWakingDoNotKeepTheSessionAwake`.

**Cost.** 16 bytes in each active session.
