# `restarted` dropped the new life's messages if that had closed meanwhile

**How it showed.** A peer was killed. Its replacement, at a new address, injected a result, handed it over and closed. The receiver then called `restarted`, and the result was gone. So was a message that had been put back.

**Found by** a tester of the core.

**Cause.** `restarted` dropped all that had outlived a session at the peer's new address, whichever incarnation it was from.

**Fix.** If the incarnation that was last met there is taken for the new one, only what came before it is dropped, also if the ping then finds that it has gone.
At a new address that is any which is not known to be old, as after `insert`. At the old address it must be one that another address vector of the domain has named, as `Job::refresh` does.

**Tests.** The scenario `restarted_drops_new_lifes_messages`, and `Replaced.WhatTheSuccessorHasLeftAtClosing*`.

**An earlier holder's messages (K128).** If the new life had not spoken yet, what an earlier holder of its new address had left at closing was taken for the peer's. `restarted` without an identity now calls at the address if such messages wait, as it does at the old address, and drops them if another incarnation answers. That costs a round trip, or the timeout if the address is vacant. The test is `Replaced.WhatAnEarlierHolderOfTheNewAddress*`.

If nobody answers, the calls and packets are exactly those of this page's own bug, in which the messages must stay. The last holder used to count as the successor. Now `restarted` keeps the messages and fails with `ambiguous_restart`, as it does at the old address, and a second call with the identity decides. One condition, `keeps_ambiguous_messages`, says both when to call at the address and when to refuse. The scenario is `restarted_keeps_earlier_holders_message`.

At the old address, an incarnation that nobody else had named was [left for later](restarted_in_place_drops_successors_messages.md).
