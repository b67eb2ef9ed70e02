# New endpoints never reached a named life, once an earlier one had been met at its address

**How it showed.** A client was given the incarnation of a server's next life, and an access found the present one and failed. The named life then took the address, and the first access of every new endpoint failed with `peer_restarted`, for ever.

**Found by** [a reviewer](review-successors.md). It was a regression of [new_endpoints_never_reach_restarted_peer](new_endpoints_never_reach_restarted_peer.md).

**Cause.** The earlier life was kept as the named one's successor, and nothing replaced that record.

**Fix.** It is dropped when the life that is meant is met. The endpoint that meets it still fails one access.

**Tests.** The scenario `new_endpoints_mean_life_before_named`, and `Replaced.NewEndpointsReachANamedLife*`.

**Cost.** None.

**Limit.** Incarnations have no order. So until the named life is there, an access that follows the failed one reaches the earlier life, on a new endpoint as on the same. `insert` asks for the incarnation of an endpoint that is enabled, which rules this out:
`Replaced.ANamedLifeCannotBeEnabled*` shows that no endpoint gets the address while the earlier life has it, with any providers on either side.
