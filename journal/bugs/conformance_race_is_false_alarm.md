# The thread sanitizer reported a race in a conformance test that had none

**Found by** CI, which refused 869f71c4 for it. It was the only failure.

**How it showed.** `AccumulatesThatShareATallyCountOnce/shm` failed under the thread sanitizer: the progress thread read a tally that the test's thread had set. Eight more runs passed.

**Cause.** The test sets the tally, and then tells the other processes its address through the tests' own channel. That orders the two accesses, but the sanitizer cannot see through other processes. Usually the owner posts an operation next, which takes the domain's lock in time. With a sleep of 0.3 s before that, the test failed on all three providers. A few tests already took the lock on purpose, each in its own place.

**Fix.** Every exchange of the suite's ranks takes the domain's lock before and after, and the channel is private to `Rank`. No test lost an assertion.

**Test.** The same test passed on all three providers with the sleep, which was not kept.
