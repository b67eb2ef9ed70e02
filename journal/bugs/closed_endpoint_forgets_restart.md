# A client that closed its endpoint before it opened the next never reached a restarted peer's memory

**How it showed.** As in [new_endpoints_never_reach_restarted_peer](new_endpoints_never_reach_restarted_peer.md), but the client called `close` first. Every new endpoint's first access failed with `peer_restarted`.

**Found by** [a reviewer](review-successors.md) of that fix, whose tests opened the new endpoint while the old one was still open.

**Cause.** An endpoint passed on the restarts that it had told of when it stopped. By then closing had ended its sessions, and it forgets a restart with its session.

**Fix.** It also passes them on when closing begins.

**Tests.** The scenario `closed_endpoint_forgets_restart`, and `Replaced.AnEndpointThatIsOpenedAfterTheWarnedOneHasClosed*`.

**Cost.** None.
