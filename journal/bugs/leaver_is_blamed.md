# What happened

When one rank's operation threw in a large call and the ranks left, a slow one named a healthy leaver as the failed peer: 20 of 362 jobs.

**Cause.** A leaver tells only its neighbours in the tree why it goes. Others held the blame back only during the tree exchange, and only for `peer_closed`.

**Fix.** A rank whose data transfer ends because its peer has closed or exited does not decide. It sends the accusation, as an ordinary notice, to that peer's
neighbours, or round them if they have gone too. They have had the leaver's reason, if there was one, and ignore the accusation; otherwise they flood it.
The accuser takes its verdict from the flood, and believes itself after a second without one (`Watchdog::accuse`).

**Tests.** The scenario `leaver_is_blamed` (0 of 400 jobs), `ARequestWhoseOperationThrows...` and `ARankThatLeavesAFailedGroupIsNotBlamed...`, both unchanged;
`ARankThatLeavesAfterTheExchangeIsNotBlamed`, which is deterministic.

**Cost.** A real crash that only a data partner notices is reported one trip through the tree later, or 1.2 s later if that is stalled.

**Rejected.** Letting the leaver tell its data partners misses those whose transfers it has not seen yet. At first a neighbour that had not made the group bounced
the accusation without the reason that it knew, which the second test caught; a bounce now carries the first failure heard.
