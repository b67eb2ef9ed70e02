# A wrong argument behind 256 queued calls made earlier calls wait for ever

**How it showed.** One of three ranks queued 300 asynchronous sums, and then made a call with a wrong root. 578 of the 900 sums had not succeeded after 20 s. With 256 sums, all did.
**Found by** a tester of [held_barrier_misses_failure](held_barrier_misses_failure.md), whose fix caused it.

**Cause.** While earlier calls go on, a member refuses the messages of the call that has failed. A tag holds only eight bits of a call's number, so it also refused those of the call 256 before.

**Fix.** The refusal waits until the failed call is less than 128 ahead of the oldest. No member can have begun it sooner.

**Test.** The scenario `late_failure_refuses_earlier_call`.

**Cost.** None.
