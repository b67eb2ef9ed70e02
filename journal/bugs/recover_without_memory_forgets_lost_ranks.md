# A `recover` that ran out of memory could forget who was lost

**Found by** its own test, which failed once on crowded cores.

**How it showed.** The repeated call returned an empty `lost`, although the job had shrunk. Ten copies of the test on three cores showed it in 10 of 12 runs.

**Cause.** `enter_epoch` took the new view before its last allocation. The repeated call compared that view with itself.

**Fix.** The view is taken only after everything that can throw. The same ten copies then passed 9 runs of 9.

**Test.** `OneRankOutOfMemory.StillLearnsWhomARecoveryHasLost`, on crowded cores. Elsewhere it seldom hits that allocation.
