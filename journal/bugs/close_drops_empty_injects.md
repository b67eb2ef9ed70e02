# What happened

A libfabric client injected 100 messages of no bytes to a live receiver that had room for 14, and closed its endpoint or exited. The other 86 were dropped after 10 s, and the sender ended with status 0.

**Found by** a reviewer of exits and closing.

**Cause.** The hand-over waits for the sends whose bytes the library has copied, and knew them by their copy. An empty message has none.

**Fix.** A request itself records that its caller has had the buffer back.

**Tests.** `Adoption.AHandOverWaitsForEmptyMessagesToo`; the scenario `close_drops_empty_injects`.

**Cost.** One store for each send.
