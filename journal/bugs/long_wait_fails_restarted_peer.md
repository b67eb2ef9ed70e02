# What happened

A had waited 7.2 s for a dead peer when B started at its address, into 2.4 s in which its large packets were dropped. Small operations succeeded both ways. 0.7 s later all that was pending failed,
with `peer_unreachable` at A and `session_reset` at B, however new it was. The trial `holes` of `tests/promises` showed it in both of two runs, after [restart_into_black_hole](restart_into_black_hole.md) was fixed.

**Cause.** A session has one deadline. While an operation from before B's start is pending, small answers must not renew it ([small_hello_renews_deadline](small_hello_renews_deadline.md)).
So a session that small hellos had opened inherited what was left of A's attempt.

**Fix.** A long silent attempt to reach an address with which there has been a session opens only on padded hellos, which renew the deadline. It asks for them at once ([and only once](padding_request_floods.md)), and the peer answers with a padded confirmation.
If the attempt runs out first, A's operations fail as "did not happen", and B's streams carry on in the next session.

**Tests.** `LongAwaitedRestart.*` in `tests/reliable/incarnations_test.cpp`, and `holes`, which then passed five times of five. 40,000 simulator seeds of the four families had no new violation.

**Cost.** One more round trip, and a repeat of its first packets, for a peer that comes back after it has been awaited for over 0.4 s and speaks first.

**Left.** A first contact: [older_wait_fails_new_peer](older_wait_fails_new_peer.md).
