# A write reaches a successor that has chosen a key which looks drawn

**How it shows.** A libfabric client with `FI_MR_PROV_KEY` has the name of a peer without that bit, and a key of the peer's choice whose top byte is `0xd5`. The peer restarts at its port, chooses that key again, and speaks first.
The client's write lands in the new life, and nothing has told it of the restart. It takes all of these: with the same `mr_mode` on both sides, or any other top byte, the write fails.

**Cause.** The client takes the key for [one that was drawn](drawn_key_is_refused_after_restart.md), which cannot be an earlier life's.

**Open.** Every 64-bit number may be chosen, so no key can prove that it was drawn. These were weighed, and none was built:

- Refusing to register such a key ends the bug. But one registration in 256 then fails, without any fault, for a client that chooses keys at random.
- Refusing the first access again, whatever its key, ends it too. That brings back a failure which any RPC server meets when a new client gets an old one's port.
- A mark in the peer's name tells only how its earlier life got its keys, and a server often has no name but a host and a port.

A complete fix needs the handshake to say whether the successor's keys are drawn.

**Test.** `tests/bugs/marked_chosen_key_reaches_successor`.
