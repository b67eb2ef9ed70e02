# What happened

Ctrl-C in the last 100 ms of a blocking collective was raised after the call had counted, and left the group alive. A repeated call then paired with the others' next one.

**Cause.** Each call had a guard of its own, which covered only its wait.

**Fix.** `_guard.py` surrounds every blocking call, and the start of every other. After any exception that the other ranks have not been told of, it aborts the group, or revokes in a surviving job.
A checkpoint has a group of its own, so `Checkpoint::abort` is new. In a surviving job the wait now ends by the revocation: throwing from `on_wait` also aborted the group, and the rank's own next call got `Canceled`.
For the same reason an exception inside an operation of the program's own revokes before the library hears of it.

**Test.** `Python.CtrlCAtAnyLineOfACollectiveShiftsNoCall` interrupts each call at each of its lines. **Cost.** One more Python call for each collective.
