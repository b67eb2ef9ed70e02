# What happened

Over shared memory, a consumer's one message to its producer never left while the producer kept 8,192 operations under way.

**Cause.** Control messages had absolute priority. Each delivery ACK that the producer read brought a new message, so their queue never emptied.

**Fix.** Control messages go first only until they are one turn (32 KiB) ahead. From then on they share the stream equally with
the rest, until their queue empties. Nothing depends on the order between the two: control messages are about the peer's operations, except
`Flush`, which covers more if it comes later.

**Tests.** `Turns.ASendLeavesThoughDeliveryAcksNeverRunOut`, and the scenario `acks_starve_sends`.

**Cost.** None unless more than 32 KiB of control messages are sent without a break.
