# Endpoints that have no address table cannot meet while a first adapter is dead

**How it showed.** Two hosts have two adapters each, and an endpoint that was given the other's address. One's first adapter is unplugged, and their first exchange fails with `peer_unreachable`.

**Cause.** An address names only the first adapter. [The ranks of a job](first_adapter_dead.md) learn the others from its address table. Endpoints outside a `Job`, and so
MPI and libfabric, have none. Nor does a replacement in a job that survives failures get one, and the table does not name a machine that only a replacement has brought.
A pair is spared if either side knows of the other's adapters and has something to send.

**Fix.** Where nobody has named a peer's other adapters, a search also sends its trials to where they would be if that machine were numbered like this one: as far from its first
address as ours are from our first. Rails are commonly numbered so. A guess is made only within the subnet of our own adapter, and only for a peer that is silent. As with the table, a trial holds nothing of a session,
and only the peer's signed response moves one. Other numberings [are left open](first_adapter_dead_on_irregular_rails.md).

**Tests.** The scenario `first_adapter_dead_without_table`, and `AdaptersNumberedAlike.*`. The chaos checker no longer allows for an unplugged adapter.

**Cost.** Where the guess is wrong, a machine on one of our subnets that nobody has named gets some of the trials, which it cannot answer.
