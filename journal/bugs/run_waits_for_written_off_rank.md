# With spares, the grace never ended a frozen rank

**Found by** a model that tested the fixes of `sennit run` in ed51787c. The job finished, and its launcher waited for ever.

**Cause.** The frozen rank's record still said that the job ran.

**Fix.** The standing of a stopped process is `unknown`. The launcher sees that only of its own children, so a rank that freezes behind a script still holds it.

**Test.** The scenario `run_waits_for_written_off_rank`.
