# With spares, the grace never ended a frozen rank

**Found by** a model that tested the fixes of `sennit run` in ed51787c. The job finished, and its launcher waited for ever.

**Cause.** The frozen rank's record still said that the job ran.

**Fix.** The standing of a stopped process is `unknown`. The launcher sees that only of its own children, so a rank also changes a byte of its record every 2 s. A standing whose byte is 10 s overdue is `unknown` too. That covers scripts, debuggers and freezers alike, which a search of /proc would not.

**Test.** The scenarios `run_waits_for_written_off_rank` and `run_waits_for_rank_behind_script`.
