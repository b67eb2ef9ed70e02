# A write reaches a successor that has chosen a key which looks drawn

**How it showed.** A libfabric client with `FI_MR_PROV_KEY` has the name of a peer without that bit, and a key of the peer's choice whose top byte is `0xd5`. The peer restarts at its port, chooses that key again, and speaks first.
The client's write lands in the new life, and nothing has told it of the restart. It takes all of these: with the same `mr_mode` on both sides, or any other top byte, the write fails.

**Found by** [a reviewer](review-lives.md).

**Cause.** The client took the key for [one that was drawn](drawn_key_is_refused_after_restart.md), which cannot be an earlier life's. But every 64-bit number may be chosen, so no key can prove that.

**Fix.** The mark is deleted. An endpoint with `EndpointOptions::draws_keys` says so in its hello, and in the handshake of shared memory. The first access after an unreported restart is refused unless the successor has said so.
Drawn keys have 64 random bits again.

**Tests.** The scenario `marked_chosen_key_reaches_successor`, `Incarnations.EveryBitOfADrawnKeyIsRandom` and `Incarnations.AWriterThatChoosesItsOwnKeysMayUseADrawnOneAtOnce`.

**Cost.** Both handshakes change within wire version 4, and keep their sizes. The hello had no spare bit, so the flag is the lowest one of the packet size, and an odd size is rounded down. The nonce of shared memory has 23 bytes, and not 24.

**Weighed, and not built.**

- Refusing to register a marked key. One registration in 256 then fails, without any fault, for a client that chooses keys at random.
- Refusing the first access whatever its key. That brings back a failure which any RPC server meets when a new client gets an old one's port.
- A mark in the peer's name. It tells only how the earlier life got its keys, and a server often has no name but a host and a port.
