# `restarted` shuts out a client that has taken an unmet peer's port

**Found by** a model that tested 0884e05c.

**How it showed.** A listed worker died before it was met. An unrelated client took its port, the server called `restarted`, and that client's sends failed. c69290e7 served it.

**Cause.** Since [the fix of K17](replaced_process_still_delivers.md), an unnamed endpoint at that address which is older than the call counts as the old life.

**State.** It is open. The server has never seen either process, so it cannot tell them apart. The fix stays, since the old bug delivered a replaced life's messages. Inserting the client's identity lets it in.

**Test.** The scenario of this name is an expected failure.
