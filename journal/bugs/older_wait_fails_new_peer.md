# What happened

**Open.** What is left of [restart_into_black_hole](restart_into_black_hole.md) and [long_wait_fails_restarted_peer](long_wait_fails_restarted_peer.md). A has waited 6.3 s for a peer that it has never met, when that starts into 2.6 s
in which large packets are dropped. A small message succeeds. If one operation from before is still pending, all that is posted afterwards fails with it 2.2 s later, on both sides. Nothing is lost or wrong.

**Cause.** A session has one deadline, and the 10 s of the oldest operation come first. The only way to end a send, read or write that is in the stream is to end the session.

**Considered, and not built.** Waiting for padded hellos, as after a restart, would spare the new peer. But A's first message, which now arrives through the hole, would fail in its place, and a hub whose first answers
are seconds late would have them all thrown away. A deadline for each operation needs a way to take one back from the stream, which the protocol has not.

**Test.** `tests/bugs/older_wait_fails_new_peer`, an expected failure.
