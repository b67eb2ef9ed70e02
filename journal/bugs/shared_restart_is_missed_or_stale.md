# New endpoints could still fail for ever at a restarted peer

**How it showed.** As in [new_endpoints_never_reach_restarted_peer](new_endpoints_never_reach_restarted_peer.md), the first access of every new endpoint failed with `peer_restarted`, in two more cases.

- The client posted its access, closed the endpoint, and only then took the failure.
- The peer restarted twice over UDP, and an endpoint that had been told of the first restart stayed open and idle.

**Found by** a reviewer of [closed_endpoint_forgets_restart](closed_endpoint_forgets_restart.md).

**Cause.** An endpoint passed on the restarts that it had told of only when another was enabled, when closing began, and when it stopped. A failure during closing came too late for the second, and was forgotten by the third.
And it passed all of them on each time, so the idle one kept overwriting the later restart with the earlier.

**Fix.** A restart is also passed on as the session with the successor opens, and each only once.

**Tests.** `Replaced.NewEndpointsReachTheSuccessorAfterAnAccessHasFailedDuringClosing` and `Replaced.AnIdleEndpointThatKnowsOnlyAnEarlierSuccessor*`.

**Cost.** None.
