# What happened

A receive raised `TimedOut` after its process had been paused, or a call had kept the GIL, for the peer timeout. It said that another thread had not run. No release had this.

**Cause.** The receive was [waiting for its turn](python_thread_overtakes_task.md) just then, and counted the time in which nobody could run against its leader.

**Fix.** The time between two of the follower's own looks counts for at most a quarter of the peer timeout.

**Test.** `test_a_pause_of_both_does_not_fail_the_follower` in `tests/bindings/python/cancellation.py`.

**Cost.** A follower that polls seldom learns of a blocked leader at its fifth poll.
