# Over `tcp`, heavy loss or a link that slows down fails live peers

**Found by** a model that tested a7e0636c.

**How it showed.** Twelve pairs exchanged 1 MB under cubic. At 20% loss, 16 to 19 of the 24 processes gave their peer up within 20 s, and 12 did when the link slowed to 10 Mbit/s. Nothing failed at 12% loss, or over `udp`.

**Cause.** TCP hides loss, so Sennit's window stays large, and up to 2 MiB wait beyond the socket's own buffer. Probes and their answers wait behind that for over 8.5 s. The connection still moves, so it is not replaced.

**State.** It is open, and no fix was tried. Replacing a connection whose backlog is old would empty it, but at a long round trip a fresh one might never get up to speed.

**Test.** The scenario of this name is an expected failure.
