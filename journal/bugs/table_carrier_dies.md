# A rank that died with the address table left its subtree in `join`

The ranks below it waited for `join`'s timeout.

**Cause.** A subtree counted as served once its head had the table, and a rank asked again only at its deadline.

**Fix.** A waiting rank repeats its request every 2 s, through the relay. The server sends an overdue table to the lowest rank of the request, which passes it on. That replaces `TableDelivery`, which went round dead ranks.
A rank whose server has died and stays away fails after the peer timeout. `sennit run` reports a rank that ends without arriving, and the others are told 11 s later.

**Tests.** The scenario `table_carrier_dies`; `DeathWhileJoining.*`, which kills at random moments; `Joining.FailsWhenTheBootstrapServerDies...`.

**Cost.** A request and a notice for each machine every 2 s while a job gathers. The children of a dead rank get the table after 2 to 4 s. Waiting ranks no longer outlast a server, or a failed launcher, that takes long to come back.
