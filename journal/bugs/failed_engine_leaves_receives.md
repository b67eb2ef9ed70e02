# A rank that ran out of memory in `recover` could crash later

**How it showed.** `OneRankOutOfMemory.StillLearnsWhomARecoveryHasLost` ended in a segmentation fault in about one run of 15. **Found by** that test. No release had it.

**Cause.** The fix for [stale_notices_fail_new_groups](stale_notices_fail_new_groups.md) gave the engine a deque, which allocates even when it is empty. It was made after the member that posts receives.
If it threw, those stayed posted, with a counter that had been freed.

**Fix.** The deque comes first. It costs nothing.

**Test.** That test.
