# A waiter's own pause put its error off after it woke

**Found by** an independent test of c69290e7, made by a model. A sender that was paused from 7 to 9.5 s after its peer's death got its error after 10.4 s.

**Cause.** The last 1.5 s of the limit passed only while the waiter ran, however long it had already asked in vain.

**Fix.** Listening that was done before a pause is not done again. The bound is overstepped only to make up 1.5 s of asking in all, or 0.2 s since waking: see `Liveness::time_until_bound`.
A waiter that woke to find no turn for a keepalive also took its whole pause for an overload, which began the deadline again. Now a usual wait for a turn changes nothing.

**Test.** `Watch.ListeningThatWasDoneBeforeAPauseOfOursIsNotDoneAgain`, `RationedKeepalives.APeerThatIsBehindForLongAfterItsPauseDoesNotPutThatOff` and the scenario `own_pause_puts_error_off`.
The judges of the simulator and of `sennit chaos` allowed 2 s after any pause. They now allow 0.25 and 0.45 s to a waiter that has listened already, and so accept the failures that this demands.

**Cost.** If an outage and the waiter's pause make over 9 s together, a live peer has 0.2 s to answer, where it had 1.5 s.

**What remains** (`long_own_pause_puts_error_off`). A waiter that was paused for over 7.5 of the 10 s has hardly asked. It cannot tell a dead peer from one that was suspended with it and wakes a second later, so it still listens.
