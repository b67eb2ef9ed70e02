# A client that opened a new endpoint after each failure never reached a restarted peer's memory

**How it showed.** A server restarted once, at its address. The first read, write or atomic of every new endpoint on the client's address vector failed with `peer_restarted`, for ever.

**Found by** a tester of the core. It was a regression of [second_endpoint_writes_to_successor](second_endpoint_writes_to_successor.md).

**Cause.** Each endpoint compared its first session with the incarnation that the address vector means, and only `restarted` moved that on.

**Fix.** Once an access has failed for a restart, the endpoints that are enabled afterwards mean that successor. Those that were already open still fail their first access, and a later life fails one again.
An event does not count, since nobody may have read it.

**Tests.** The scenario `new_endpoints_never_reach_restarted_peer`, and `Replaced.AnEndpointThatIsOpenedAfterAnAccessHasFailed*`.

**Cost.** About 60 bytes for each such peer, in the address vector and in each later endpoint.
