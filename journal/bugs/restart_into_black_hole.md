# A peer that has just started and exchanged a message is given up after 2.2 s of outage

**How it showed.** A had waited 6.3 s when B started, into 2.6 s in which large packets were dropped. A's message succeeded, and receives that were posted afterwards failed 2.2 s later.

**Cause.** The deadline belongs to the peer, and not to an operation. Small answers prove nothing in a session that is in doubt, so new operations inherited the silence of those that had since succeeded.

**Fix.** A small answer renews the deadline if, once it has been taken in, nothing waits for the peer. No operation's deadline is thereby extended.

**Test.** The scenario `restart_into_black_hole`.

**Cost.** None. If an older operation is still pending, its 10 s come first, and the newer ones fail with it: [older_wait_fails_new_peer](older_wait_fails_new_peer.md).
