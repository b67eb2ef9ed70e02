# Without `survive`, `recover` waited for a restart that could not come

**Found by** an independent test of c69290e7, made by a model. It had neither returned nor thrown after 35 s.

**Cause.** A launcher did not report a rank that had failed for good, and a closed port at the root counted as a partition.

**Fix.** The launcher reports it. After the peer timeout of either, a `recover` without a timeout throws `closed`, as any wait for a dead peer would. The first fix waited 20 s, a constant that had been chosen to fit the check, and was replaced.

**Test.** The scenario `recover_waits_for_rank_that_failed_for_good`.

**Cost.** A later relaunch finds the job ended, unless `recover` was given a timeout.

**Later.** The launcher lingers for 6 s of that time, which left a script's retry 2.5 s. The case `relaunched` missed that once on a loaded machine. `recover` now waits at least the 11 s that `join` already gave such a retry.
