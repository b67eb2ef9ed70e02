# What happened

Under backpressure, a posted receive never got its held message while the same sender streamed into a multi-receive.

**Cause.** The rounds of match requests relied on every match using a receive up. A multi-receive before the watermark voided every round,
and one after it filled every round.

**Fix.** A multi-receive is always untagged, and tagged and untagged messages never compete for a receive. So each kind now has its own watermark
and its own rounds, and they take turns. While an untagged receive waits before the watermark no untagged message is held, so later ones
are passed without asking. An untagged receive or peek behind a multi-receive that is still being filled from held messages waits for that, as the order of posting demands.

**Tests.** Three in `Turns` that end in `LetsAHeldMessageThrough`, `Turns.AnUntaggedPeekEndsThoughAStreamFlowsIntoAnOlderMultiReceive`, and the scenario `held_message_starves`.

**Cost.** One more round trip for a receiver that waits for held messages of both kinds. The wire format is the same.

**Rejected.** Declining only candidates younger than the first message that bypassed the round. An ordinary untagged receive behind the
multi-receive would still have voided every round.
