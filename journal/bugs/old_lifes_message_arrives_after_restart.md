# A killed life's message is delivered while its successor runs

**Found by** an independent test of c69290e7, made by a model.

**How it showed.** A message waited for its receive. Its sender was killed and restarted, and a receive that was posted 50 ms later got it.

**Cause.** Waiting messages go when their session ends, and nothing had yet told the receiver of the death.

**What cannot be closed.** Take a run in which a live sender's message is delivered. Let a second run differ only in that the sender is killed and restarted just after its last packet has left, and that no news of this has arrived. The receiver has seen the same packets in both, so it delivers in both. No further round trip helps, since some packet is always the last.

**What could be narrowed.** Each receive of a waiting message could first ask its sender for a sign of life, as it does after a long silence. A receive that is posted after the death would then never get the message. This was not built. Every such receive and peek would take a round trip, and would wait for a sender that is paused. A root that takes 8,000 early messages in turn would make 8,000 round trips. Asking only after some shorter silence would just move the bound.

**What holds.** The message was sent while its sender lived, it arrives once, and no send reports a false success. Nothing of the old life is delivered once the receiver has met the successor, been told of the exit, given the old life up or called `restarted`.

**Test.** This is [a limit](../limits.md), and the scenario of this name tests what is safe.
