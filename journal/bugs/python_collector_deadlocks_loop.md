# The garbage collector deadlocked an event loop when it freed a receive

The loop hung in a finalizer, with no fault.

**Cause.** A callback in the middle of a batch started the collector, and the finalizer waited for a completion that lay later in that batch.

**Fix.** No Python code runs while a batch is recorded, not even the release of a buffer, and the finalizer never waits.

**Tests.** The scenario `python_collector_deadlocks_loop`.

**Cost.** None.
