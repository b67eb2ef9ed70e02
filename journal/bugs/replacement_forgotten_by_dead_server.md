# A replacement was forgotten by a server that died

It had reported to a restarted rank 0, which crashed before the job had announced itself there. It then waited in silence.

**Cause.** A report was made once.

**Fix.** A process repeats its request until it has the table or a view. A replacement also opens its machine's contact point when the process that had it is gone, and rank 0 keeps trying to open the server.

**Tests.** The scenario `replacement_forgotten_by_dead_server`, `Joining.GoesOnAtABootstrapServerThatHasRestarted`. **Cost.** See [table_carrier_dies](table_carrier_dies.md).
