# `_exit` after `Job::finish` could fail another rank's request

**How it showed.** One rank ended its collectives, called `finish` and exited. Another called `finish` first, and then waited for its requests. With 20% loss they failed with `peer_exited` in 2 jobs of 10.
**Found by** a tester of the core, from reading.

**Cause.** A call may return while its last messages are on their way. `finish` waited only for the agreement, which has an endpoint of its own.

**Fix.** If no call is under way, `finish` first flushes the groups. An exit amid a call stays a crash.

**Test.** The scenario `exit_after_finish_fails_call`.

**Cost.** `finish` waits for the last acknowledgements, normally for at most a round trip, and never for over 10 s.
