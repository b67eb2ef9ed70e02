# `Job::finish` threw after more than 10 s beside a stopped rank

**How it showed.** One rank stopped, and the others' `finish` threw after 10.2 to 10.6 s. **Found by** [a reviewer](review-parts.md).

**Cause.** `finish` returns on all or on none, so it throws only once the survivors have agreed on the next view. The leader proposed none until it could write the silent rank off, which takes a quarter of a timeout longer than to accuse it.

**Fix.** If the epoch is revoked and a member waits to finish, the leader at once proposes to halt, with nobody lost. The silent rank is written off by a further view, no sooner than before. An earlier proposal to finish still takes precedence.

**Test.** `tests/bugs/finish_fails_late`. It now throws after 8.5 s.

**Cost.** One more agreement in that case.
