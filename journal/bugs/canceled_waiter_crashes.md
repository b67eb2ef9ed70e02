# What happened

A thread that waited in the library was canceled with `pthread_cancel`. The process hung or crashed at its next call.

**Cause.** The sleep was a cancellation point, and unwinding from it left the domain with a dead leader and unlocked a lock that was not held. Many
other system calls under the lock, or in destructors, were cancellation points too.

**Fix.** No call is a cancellation point any more: a request to cancel stays pending until the call has returned. `Uncancelable` guards set-up,
teardown, joining and recovering, and each such system call that a caller's thread reaches otherwise.

**Tests.** `Cancellation.*` run the whole life of an endpoint on every provider, and of a job, with a cancellation pending. Also the scenario `canceled_waiter_crashes`.

**Cost.** Two atomic instructions beside those system calls. A wait without a timeout cannot be canceled; `interrupt` ends one on a queue.

**Rejected.** One guard in the domain's lock. It would be simpler, but would add to every call the atomic instructions that the biased lock exists to avoid.
