# A peer that started just as a wait for it ran out was reset, on a sound network

**How it showed.** A had waited 8.2 s for a first contact with B, and was paused for 0.9 s. B started meanwhile, and posted. A woke, took B's introduction, timed out at once, and B's operations failed with `session_reset`.
It needs no pause. With a round trip of 40 ms, 4 of 120 starts, 10 ms apart around the deadline, failed so; with the pause and an introduction, 33.

**Cause.** Small hellos and introductions prove nothing, so the session inherited the last moments of the attempt, which were too few for a padded exchange.

**Fix.** In the last eighth of its deadline any attempt opens only on padded hellos, as [one that awaits a restart](long_wait_fails_restarted_peer.md) does, and answers an introduction with a challenge. If it runs out first, nothing has been taken
from B, whose streams carry on in the next session. B now sends a padded confirmation on request also at a first contact, until it has heard A in the session.
In the same scan, of 3,840 starts, B then never failed.

**Not at a hub.** With the rule there too, the simulated gather from 7,999 strangers, at 150 µs a packet, had 175, 176 and 150 failures on three seeds, against 15, 80 and 31. The padded confirmations were the cause.
So where either side is a hub that rule does not apply, and the fix of [older_wait_fails_new_peer](older_wait_fails_new_peer.md) covers the case.

**Test.** `LateStart.APeerThatStartsAsAnAttemptRunsOutLosesNothing`.

**Cost.** Up to two more round trips for a peer that first speaks after it has been awaited for 7.4 s. If it speaks within those of the deadline, A's operations fail as "did not happen".
