# What happened

In a job that survives, a rank waited on a counter of remote writes while the writer was killed. It was never told, and the others' `recover` waited for it.

**Cause.** A counter changed only when an operation was counted, and a revocation counted nothing.

**Fix.** When an epoch ends, the job calls `Domain::fail_remote_counters`. Every counter of remote accesses counts one error, which wakes
those who poll it or sleep on its descriptor. Until the program has entered the next epoch, a wait on one that would block returns `revoked`.

**Tests.** `Waits.InCppEndWhenTheirEpochIsRevoked`, `Waits.InCEndWhenTheirEpochIsRevoked`, and the scenario `counter_wait_outlives_epoch`.

**Cost.** Making a counter takes the domain's lock. `errors` of such a counter grows by one with each revocation.

**Rejected.** Only counting an error in `end_epoch`. A second wait would have hung. And a program that had learnt of the failure elsewhere would have
found the error after recovering, and recovered again without end.
