# What happened

A thread started a collective while another was in `recover`, and was refused, as it should be. It then revoked the epoch that the job had just entered.

**Cause.** A call that cannot start gives its group up, unless that has failed already. By the time it looked, the world was the new one.

**Fix.** `PeerFailed` gives nothing up, since the other ranks know of it.

**Test.** `Python.ACollectiveThatARecoveryRefusesDoesNotRevokeTheNextEpoch`. **Cost.** None.
