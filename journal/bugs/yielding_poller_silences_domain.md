# What happened

A polling thread yielded its core inside the library and did not get it back. The progress thread deferred to it without a bound, so peers gave the process up.

**Cause.** The bound of 250 ms applied only to a caller that held the lock.

**Fix.** It applies to one that has yielded too.

**Test.** `Threads.APollerThatDoesNotGetItsCoreBackStillServesItsPeers`.

**Cost.** None. A thread that is stopped while it holds the lock, or while it leads a blocking wait and is awake, still stops its domain, as a pause of the process does.
