# Over `tcp`, no connection opens at a round trip of 1.2 s

**Found by** a model that tested 869f71c4.

**How it showed.** Two ranks had not joined after 40 s. `udp` works there, and `tcp` at 0.9 s.

**Cause.** A connection that stalls for an eighth of the peer timeout is closed, and that holds for its handshake too.

**State.** It is open. Leaving handshakes to the kernel was weighed and not tried: its retries come after 1, 3 and 7 s, so a cut of under 5 s could fail a session.

**Test.** The scenario of this name is an expected failure.
