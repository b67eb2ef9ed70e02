# A replaced peer got back in if its address had changed hands before

**How it showed.** One process left an address and another came. The program inserted the address, later said that this peer had restarted elsewhere, and inserted the address again. The replaced life, which still ran, delivered messages.

**Cause.** An address that had once changed hands stayed marked, so that whoever was met there [might be a stranger](restarted_bans_newcomer.md). Only `restarted` lifted that, and `insert` and `replace` did not.

**Fix.** An address vector keeps one number for each address: the first incarnation that its endpoints have met there since it was listed or said to have restarted. That one is *meant*, unless another is named.
It is refused for good, and all others there are presumed. This replaces the marks and the list of announced lives.

**Tests.** `Replaced.ThePeerAtAnAddressThatHasChangedHandsBefore*`, and the model in `tests/faults/lives_test.cpp`.

**Cost.** 16 bytes in the address vector for each peer with which a session has ended. Until then the endpoints themselves know whom they have met.

**An attempt that failed.** Keeping the number from the first session on took an idle peer from 123 bytes to 131, where 128 are promised.
