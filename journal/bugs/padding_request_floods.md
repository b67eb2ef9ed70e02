# Asking for a padded hello set off a flood

**How it showed.** A reviewer let a peer that had long been awaited restart into a path that drops its large packets. The two exchanged 75,003 packets in one simulated second, and went on until the attempt ran out.

**Cause.** [The fix](long_wait_fails_restarted_peer.md) answered every small hello by asking for a padded one, and every such request drew another small hello. That ran at the speed of the round trip, past the rate contract.

**Fix.** An attempt asks at once only the first time. Its keepalives, which are padded and obey the contract, do the rest.

**Test.** `LongAwaitedRestart.AskingForPaddedHellosDoesNotFloodThePath`.

**Cost.** If that one request is lost, the session opens a keepalive later.
