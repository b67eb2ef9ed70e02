# Over `tcp`, no connection opens at a round trip of 1.2 s

**Found by** a model that tested 869f71c4.

**How it showed.** Two ranks had not joined after 40 s. `udp` works there, and `tcp` at 0.9 s.

**Cause.** A connection that stalls for an eighth of the peer timeout is closed, and that holds for its handshake too.

**Fix.** A limit on a stall must leave room for the round trip. A handshake that is overdue now goes on beside the fresh one, and the first to succeed takes the waiting packets, as in RFC 8305. Its round trip is then added to that connection's limit.
A dead peer thus holds up to four descriptors in place of one, within the endpoint's limit.

Leaving handshakes to the kernel was weighed and not tried: its retries come after 1, 3 and 7 s, so a cut of under 5 s could fail a session.

**Test.** The scenario of this name.

**What remains.** At a round trip of 3 s connections open, but four pairs that exchanged 100 KB all failed. None did at 2 s. TCP's slow start probably holds the proofs up there. No scenario shows that yet.

A first version let the attempt with small segments race too, which could leave a connection slow after an outage. With it, one of 12 pairs at 300 ms failed after a cut of nominally 4.6 s or less, on overloaded cores. That is not traced. None of 44 has since.
