# What happened

Two threads shared an endpoint, and each injected and then flushed. One thread's peer was dead. The other thread's flush took the
failure, and the first thread's own flush then succeeded, although its data was lost.

**Cause.** `InjectLedger` kept one count of reported failures for the whole endpoint.

**Fix.** An inject remembers the thread that posted it. Its failure still goes to the next flush of any thread, and is also kept for the
poster until that thread flushes. Threads are told apart by a number that is never used again, since ids are.

**Tests.** `Incarnations.AFailedInjectIsKeptForTheThreadThatPostedIt`, and the scenario `flush_succeeds_for_lost_inject`.

**Cost.** A read of a thread-local number for each inject. A thread that ends without flushing after a failed inject leaves about 50 bytes
until the endpoint closes.

**Rejected.** Telling every thread of every failure: each thread of a pool would then get an error that was dealt with long ago.
