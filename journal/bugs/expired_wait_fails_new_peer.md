# An operation whose 10 s run out takes newer ones with it

**Open.** What is left of [older_wait_fails_new_peer](older_wait_fails_new_peer.md). A has waited 6.3 s for a peer that it has never met, when that starts into 4.5 s in which large packets are dropped. A small message succeeds.
If one operation from before is still pending, it must fail within 10 s, and all that was posted afterwards fails with it, on both sides. Nothing is lost or wrong.

**Found by** the author of that fix.

**Cause.** A session has one deadline, and the 10 s of the oldest operation come first. The only way to end a send, read or write that is in the stream is to end the session.

**Tried.**

| attempt | result |
|---|---|
| Every long silent attempt waits for padded hellos, as after a restart. | B is spared. But A's first message no longer passes through the hole, and fails after 8.5 s, so `restart_into_black_hole` fails. |
| A stranger's small answer renews the deadline. | [small_hello_renews_deadline](small_hello_renews_deadline.md) is back, with its error after 16.0 s. Nor is this case mended, since the answer is to a hello that is 6.3 s old. |

**Not built: a deadline for each operation.** The older operation must fail within 10 s, when nobody can know whether the hole will end, so it would have to fail alone. A send, read or write cannot be taken back from the stream.
A receive could, but if the session goes on, its message fills the next receive that fits it: the program sees the first fail and the second succeed with the first one's data. Today a failure ends the session and both. That would trade a needless
failure for a wrong answer. Moving the newer operations to a new session does not help either, since B's go with the old one.

**Test.** The scenario `expired_wait_fails_new_peer`, an expected failure.
