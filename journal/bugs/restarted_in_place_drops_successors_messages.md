# `restarted` at the old address dropped the messages of a successor that had closed

**How it showed.** A peer was killed. Its replacement, at the same address, injected a result, handed it over and closed. The receiver then called `restarted`, or `fi_av_insert` with the new name, and the result was gone.
So was a message that had been put back.

**Found by** a tester of the core. [The first fix](restarted_drops_new_lifes_messages.md) left this case.

**Cause.** The call did not say which life is the new one, so all that had outlived a session at the address was taken for an old one's.

**Fix.** `restarted` can be given the new incarnation. The plug-in and `Job::refresh` do that, which replaces the search of other address vectors for a name.
Without it, a life that has followed the one that was meant may be the successor, or an old one too. If its messages wait, the endpoint calls the address. They stay if that life answers or the address is vacant, since it is then the latest.
Another's answer drops them, and so does silence, which may be a later life's.

**Tests.** The scenario `restarted_in_place_drops_successors_messages`, `Replaced.WhatTheSuccessorHasLeftAtClosing*`, which no longer names the successor, `Replaced.WhatANamedSuccessor*` and `Incarnations.InsertingTheNameOfAClosedSuccessor*`.
`*.WhatASecondLifeHasLeftAtClosingGoes*` show that an old life's messages still go.

**Cost.** In that case `restarted` waits for a round trip, or for the peer timeout if nothing answers, and there is one more event.
A program that never told of one restart, and tells of the next before the third life exists, keeps what the second has left at closing. That was accepted in time, and a second call drops it.

**What is left** is [open](restarted_takes_only_known_life_for_old.md).
