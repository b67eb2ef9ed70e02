# What happened

In Python, a receive or peek raised `peer_exited` for a peer that had restarted 16 s before, and had been exchanging messages ever since. `sennit chaos` found it twice in 1,000 faults (seed 611742967).

**Cause.** A receive had failed with the old incarnation, and nobody had looked at it. When such a request is dropped, its failure is kept for the next poll. But the garbage collector may drop it at any
later time, so the failure came back after the successes that should have ended it. An unseen receive that started over behind a withdrawn one did the same.

**Fix.** A failed receive holds a token from `PolledPeers`, which expires at the next success with that peer or at the news of its restart. Only a failure whose token is alive is passed on.

**Test.** `Python.AReceiveThatIsDroppedLateDoesNotBlameARestartedPeer`.

**Cost.** About 100 bytes for each peer that has failed and not come back.
