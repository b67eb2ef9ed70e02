# Under another launcher, `recover` waits for a restart that does not come

**Found by** the author of [the fix for `sennit run`](recover_waits_for_rank_that_failed_for_good.md).

**Why no fix is possible.** The survivors see the same until a restart comes, whether it is an hour away or will never come. A shell's loop, systemd and Kubernetes say neither, and any of them may also stand inside `srun`.
So any limit also ends some job whose restart is on its way, and loses the checkpoint in its memory. That is worse than the wait, which the log reports. `recover` takes a `timeout` from a user who knows more.

**Test.** The scenario of this name is an expected failure.
