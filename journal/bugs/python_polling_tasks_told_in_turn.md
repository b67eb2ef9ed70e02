# What happened

Three tasks polled the same peer and tag. They learned that it had fallen silent after 8.5, 17 and 25.5 s. A loop that also peeked at a waiting message of that peer might never learn.

**Cause.** The failure was kept once for each thread and tag. And a peek that found a message counted as a success with its sender, and so ended the watch.

**Fix.** It is kept for each task too. `wait_for` runs a coroutine in a new task each time, so for one peer timeout after a silence, a new task is told in place of one that has not come back. A peek ends no watch.

**Test.** `Python.AllTasksThatPollAPeerLearnOfItsSilenceTogether`.

**Cost.** A loop that makes each poll in a new task is told at every poll for that time, unless an operation with the peer succeeds.
