# A peer that starts late, into a short outage, is given up before the bound requires it

**How it showed.** A has waited 6.3 s for a peer that it has never met, when that starts into 2.6 s in which large packets are dropped. A small message succeeds. With one operation from before still pending,
all that was posted afterwards failed with it 2.2 s later, on both sides. At a hub, so did a peer that [started just as the wait ran out](expiring_attempt_resets_new_peer.md), on a sound network.

**Found by** [a reviewer](review-handshake.md), as what was left of [restart_into_black_hole](restart_into_black_hole.md) and [long_wait_fails_restarted_peer](long_wait_fails_restarted_peer.md).

**Cause.** Small hellos prove nothing, so the session inherited the attempt's deadline of 8.5 s, although the promise allows 10.

**Fix.** A session that opens after a wait of over 1.25 s puts the error off as far as the bound allows, to 9.75 s, as a lone answer or a response to a trial does. So it always has 1.25 s for a padded exchange.

**Tests.** `LateStart.IntoAHole...` and `LateStart.APeerThatStartsAsAHubsAttemptRunsOutLosesNothing`; the scenario `older_wait_fails_new_peer`.

**Cost.** If the outage lasts, the error comes after 9.75 s and not 8.5 s.

**Attempt that was not kept.** Counting any hello, even one that opens nothing, saved no sender in the gather from 8,000 strangers, and would delay the error of a one-way cut.

**Left.** An outage that outlasts the older operation's 10 s: [expired_wait_fails_new_peer](expired_wait_fails_new_peer.md), which also has the attempts that failed.
