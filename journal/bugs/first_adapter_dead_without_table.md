# Endpoints that have no address table cannot meet while a first adapter is dead

**How it showed.** Two hosts have two adapters each, and an endpoint that was given the other's address. One's first adapter is unplugged, and their first exchange fails with `peer_unreachable`.

**Cause.** An address names only the first adapter. [The ranks of a job](first_adapter_dead.md) learn the others from its address table. Endpoints outside a `Job`, and so
MPI and libfabric, have none. Nor does a replacement in a job that survives failures get one, and the table does not name a machine that only a replacement has brought.
A pair is spared if either side knows of the other's adapters and has something to send.

**It is open.** Without a table, a search now pairs each of our adapters with the peer's first. That helps only if ours is the dead one, and a route joins the rails. The cure
is a wider address in every interface, and adapters in the membership's view. Guessing a peer's addresses from our own was not built, since it would send packets to machines that nobody has named.

**Test.** `tests/bugs/first_adapter_dead_without_table`, an expected failure. The workers of `sennit chaos` have no table either, so its checker still allows for this (`was_kept_from`).
