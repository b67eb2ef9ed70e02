# A Python program that polled a named peer never learned that it was dead

Neither documented loop was told in 40 s that its peer had fallen silent.

**Cause.** The library watches a peer only while an operation waits for it, so the silence was never added up. A failure between two polls was thrown away.

**Fix.** `PolledPeers` keeps a receive posted that no message matches, from a poll that finds nothing until a success with that peer. Its failure goes to the next poll of each thread and tag. Peeks count as polls.

**Tests.** The scenario `python_poller_never_sees_death`; `tests/bindings/python/waits.py`.

**Cost.** A peer that was once polled in vain keeps being asked for signs of life until an operation with it succeeds. A failure may be reported after the peer has come back, once, if nothing has succeeded with it since.
