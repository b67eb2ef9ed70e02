# `sennit run` gave a bystander's status

**Found by** an independent test of c69290e7, made by a model. It showed as the title says.

**Cause.** A rank tells its peers that it leaves and then waits for them, so they could exit first.

**Fix.** Before that, a rank that has heard of no failure marks its record. If the first rank to fail has no such mark, the failure of one that had it by then takes its place. Ordering all ranks by the time of their leaving was rejected, since a rank may fail long after it has left in good order.

**Test.** The scenario `run_reports_bystanders_status`.

**Cost.** None.
