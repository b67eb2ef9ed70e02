# What happened

**How it showed.** A server that was alone on its machine closed its endpoint, and its client saw that. The client's next send or receive failed with `peer_unreachable`.

**Cause.** The fix of [closed_peer_reported_exited](closed_peer_reported_exited.md) needed a witness or shared memory to show that the address was vacant.

**Fix.** An attempt that times out while the peer's machine turns its packets away, by ICMP, has found the address vacant too.

**Test.** `Farewells.APeerThatClosedIsStillClosedThoughItHasNoWitness`.

**Cost.** None. The error still takes the whole timeout, since ICMP proves nothing and a successor may yet start there.

**Rejected.** Saying `peer_closed` after any silence. A successor that is alive and cut off would be called closed, and a monitor takes that word as proof of an exit, which needs no
quorum. So where nothing at all comes back, the error is still `peer_unreachable`, which is all that is known.
