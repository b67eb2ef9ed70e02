# Each later job scaled the rate again

Found by an independent test of c69290e7, made by a model. A rate of 0.02 was 0.04 in the second job, and 0.08 in the third.

**Cause.** Rates were not put back after a restore from disk.

**Fix.** The loop reloads the whole commit.

**Test.** The scenario of this name, with the finder's fault and control.
