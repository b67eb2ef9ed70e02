# What happened

`Python.ACollectiveThatARecoveryRefusesDoesNotRevokeTheNextEpoch` hung about once in a hundred runs on a busy machine. The defect was the test's.

**Found by** the author of another fix.

**Cause.** Rank 1 waited for a signal whose handler set a `threading.Event`. The signal comes several times, and a handler that interrupted the holder of the event's lock waited for that lock for ever.

**Fix.** The handler appends to a list. The test's steps and assertions are as they were. `AChildThatIsForkedAmidAWaitOrARecoveryDoesNotHang` had the same handler.

**Cost.** None.
