# What happened

A task's receive with a `counter` had matched, or had been ended by a revocation. The job recovered, and then the task was cancelled. The counter counted that receive, whose result the program had never had.

**Found by** the author of another fix, with `tests/bindings/python/counting_through_recoveries.py`.

**Cause.** Giving up a receive of an earlier epoch did nothing. So it went on, like one that had only been dropped.

**Fix.** It is withdrawn. Its message goes with the epoch, as it would have if the task had been cancelled just before the recovery.

**Test.** `test_a_receive_that_is_given_up_after_a_recovery_is_not_counted` in `tests/bindings/python/cancellation.py`.

**Cost.** Waiting for that request again now raises `PeerFailed`, where it gave the old epoch's message.
