# With a peer timeout of hours, no keepalive is sent, and a live peer is given up

**How it showed.** With `SENNIT_PEER_TIMEOUT=24h`, the rate contract put a keepalive that was due off again, each time that it was asked.

**Cause.** The time of the last probe was kept in 20 bits, which wrapped after 9 minutes. From a timeout of about 2.4 h on, the wait for a keepalive is longer than that.

**Fix.** The unit grows with the timeout, so that the bits wrap after no less than 32 of them.

**Test.** `Contract.AKeepaliveComesDueWithTheLongestPeerTimeout`.

**Cost.** None. Up to a timeout of 16 s the unit is as it was.
