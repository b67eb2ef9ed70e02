# What happened

One thread injected, and another flushed for it. A third, which injected and flushed for itself, took the failure of a lost inject first. The second thread's flush then succeeded.

**Cause.** A failure was [kept for its poster](flush_succeeds_for_lost_inject.md), and for nobody else once any flush had reported it.

**Fix.** Until its poster has been told, it is also kept for one thread that has never injected, since such a thread can only be flushing for others.

**Test.** `Threads.AThreadThatOnlyFlushesLearnsOfALossThoughAnInjectingThreadHasFlushedFirst`.

**Cost.** A store to a thread-local flag for each inject.

**Rejected.** Telling every such thread. A program that flushes from a pool of threads would be told of one loss again and again. So the second of them gets success, as `flush` documents:
it returns "the first failure since the last flush". So does a thread that injects too, for the injects of others.
