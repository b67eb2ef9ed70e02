# A waiter's own pause put its error off after it woke

**Found by** an independent test of c69290e7, made by a model. A sender that was paused from 7 to 9.5 s after its peer's death got its error after 10.4 s.

**Cause.** The last 1.5 s of the limit passed only while the waiter ran, however long it had already asked in vain.

**Fix.** Listening that was done before a pause is not done again. A waiter that has asked in vain for a harmless outage and 1.5 s more reports on waking: see `Liveness::time_until_bound`.
A waiter that woke to find no turn for a keepalive also took its whole pause for an overload, which began the deadline again. Now a usual wait for a turn changes nothing.

**Test.** `Watch.ListeningThatWasDoneBeforeAPauseOfOursIsNotDoneAgain`, `RationedKeepalives.APeerThatIsBehindForLongAfterItsPauseDoesNotPutThatOff` and the scenario `own_pause_puts_error_off`.
The judges of late errors allowed 2 s after any pause. They now allow 0.25 and 0.45 s to a waiter that has run for 7.5 and 7.7 s.

**An attempt that was undone.** At first 1.5 s of asking were enough, with a last look of 0.2 s. That [gave live peers up](pauses_in_turn_fail_distant_peer.md), and the judges of needless failures had to excuse it.

**What remains** (`long_own_pause_puts_error_off`). A waiter that was paused for over 2.5 of the 10 s, and until their end, has not outlasted a harmless outage. It cannot tell a dead peer from one that was suspended with it and wakes a second later, so it still listens.
