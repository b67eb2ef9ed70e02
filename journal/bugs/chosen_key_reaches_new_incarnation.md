# What happened

A libfabric client wrote to a peer that had crashed and restarted, and had chosen its old key again. The write succeeded in the new incarnation's memory, and nothing had told the client of the restart.

**Cause.** The old session had ended while nothing was pending. The library tells of that by an event, which libfabric has no way to pass on.

**Fix.** For an endpoint that `reads_no_events`, the messenger remembers the peers whose session ended unseen. If the next session is with a new incarnation and a read, write or atomic is waiting for it,
all that waits fails with `peer_restarted`, just as if the old session had still been open.

That left two cases: the client had no contact with the old one, or the new one made contact before the access was posted. See [chosen_key_reaches_unmet_successor](chosen_key_reaches_unmet_successor.md).

**Tests.** `Incarnations.AWriteForAnOldIncarnationDoesNotLandInANewOneThatChoseTheSameKey`.

**Cost.** A client that learnt the new key by other means, and did not insert the address again, sees one failure.
