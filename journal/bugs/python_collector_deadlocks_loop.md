# The garbage collector deadlocked an event loop when it freed a receive

The loop hung in a finalizer, with no fault.

**Cause.** A callback in the middle of a batch started the collector, and the finalizer waited for a completion that lay later in that batch.

**Fix.** No Python code runs while a batch is recorded, not even the release of a buffer, and the finalizer never waits.

**Tests.** The scenario `python_collector_deadlocks_loop`.

**Cost.** None.

**An alarm.** On an overloaded machine the scenario ran into its limit of 45 s, with 3 s of processor time and no word from its watchdog. Twelve copies on three crowded cores then took 77 s each, with 5.3 s of processor time and 50 s of waiting for a core. None of their 48,000 rounds took over 0.16 s. So that looks like starvation, and the scenario now has cores of its own.
