# After notice, `sennit run` killed ranks that were still computing

**Found by** an independent test of c69290e7, made by a model. A spare that had not yet joined ended, and the others were killed 17 s later.

**Cause:** Its end started the timer of `--grace`.

**Fix:** No such timer starts after notice.

**Test:** the scenario `run_kills_ranks_after_notice`.

**Cost:** None. The launcher still ends with that spare's status.
