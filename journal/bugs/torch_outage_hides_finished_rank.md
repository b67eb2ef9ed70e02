# A short outage made a finished rank pass for dead

Found by a model's review. A `recv` from any rank failed although nobody had died.

**Cause.** The only rank that knew of the end was asked once, for a second.

**Fix.** Ranks that do not answer are asked again until the verdict. The asking begins after a third of the peer timeout, and not half, so that it outlasts an outage of 5 s.

**Test.** The scenario of this name.
