# `restarted` dropped the new life's messages if that had closed meanwhile

**How it showed.** A peer was killed. Its replacement, at a new address, injected a result, handed it over and closed. The receiver then called `restarted`, and the result was gone. So was a message that had been put back.

**Found by** a tester of the core.

**Cause.** `restarted` dropped all that had outlived a session at the peer's new address, whichever incarnation it was from.

**Fix.** If the incarnation that was last met there is taken for the new one, only what came before it is dropped, also if the ping then finds that it has gone.
At a new address that is any which is not known to be old, as after `insert`. At the old address it must be one that another address vector of the domain has named, as `Job::refresh` does.

**Tests.** The scenario `restarted_drops_new_lifes_messages`, and `Replaced.WhatTheSuccessorHasLeftAtClosing*`.

**Cost.** If the new life has not spoken yet, what an earlier holder of its new address left at closing stays, and is then taken for the peer's.

At the old address, an incarnation that nobody else had named was [left for later](restarted_in_place_drops_successors_messages.md).
