# What happened

A forged "port unreachable" that quoted any envelope which an endpoint had ever sealed for a peer counted as that peer's. So whoever had overheard one could later make a minority stop waiting for the others.

**Cause.** Unlike a session's id, an envelope's seal never expires.

**Fix.** Only a path trial counts, which bears our own timestamp, and only within the peer timeout.

**Test.** `Bounce.OfATrialCountsOnlyWithinThePeerTimeout`. **Cost.** None.
