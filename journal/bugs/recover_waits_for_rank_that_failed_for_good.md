# Without `survive`, `recover` waited for a restart that could not come

**Found by** an independent test of c69290e7, made by a model. It had neither returned nor thrown after 35 s.

**Cause.** A launcher did not report a rank that had failed for good, and a closed port at the root counted as a partition.

**Fix.** The launcher reports it. After 20 s of either, a `recover` without a timeout throws `closed`. That time is a judgement: it lets a scheduler start the rank again.

**Test.** The scenario `recover_waits_for_rank_that_failed_for_good`.

**Cost.** A later relaunch finds the job ended, unless `recover` was given a timeout.
