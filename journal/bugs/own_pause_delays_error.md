# A short pause of the waiting process puts its error off beyond 10 s

**How it showed.** A process that waited for a peer which was cut off, and was itself stopped for 4 s, got its error after 12.2 s.

**Cause.** The deadline counted only time in which the process was awake.

**Fix.** `Liveness::time_left` still takes pauses off, but only up to 9.75 s by the clock. That leaves a quarter of a second for the report, and is above the 9.7 s of silence
that two pauses of 4.5 s in turn can make, since the last proof may be 0.7 s old when they begin. A process listens for 1.5 s after it wakes, which is 20 retries. After a pause of 10 s
or more the bound is lost anyway, and it listens for 5.5 s, so that a job which is suspended as a whole and wakes 4 s apart fails nothing. A process knows the length of its pause only to
within the gap between two timers, and takes the longer reading.

**Test.** `Watch.AShortPauseOfOursDoesNotPutTheErrorBeyondTenSeconds` and the five tests after it; the scenario `own_pause_delays_error`. `Watch.OnlyTimeThatWeWereAwakeCountsAgainstAPeer` demanded 7 s of listening, and is
replaced by one that demands 5 to 6. In the simulator, `P4-bounded` no longer restarts its count at the owner's pause. There and in `sennit chaos`, `no-needless-failure` now accepts as a cause an outage of over 8 s by the clock that outlasts the owner's
own pause, since the bound demands those failures. 40,000 seeds of the four families had 2 needless failures, and 1 before, all under heavy loss.

**An independent check of those changes** tightened them: see [promise-check](promise-check.md#the-checkers-and-a-processs-own-pause).

**Cost.** Pauses in turn add up beyond about 9 s, and beyond 8 s with a peer that advertises a long gap: there 43 of 200 pairs of 4.5 s fail. A pause of 9.3 to 10 s may be taken for a long one, and a job that is suspended for 8.3 to 10 s must wake within 1.5 s. A hub that pauses has less time to hear from everybody afterwards:
`sennit sim hub --round-trip-us 1000 --socket 8M --queue 4M --sending --tunnel-us 200`, a pause of 4.9 s with 8,000 waiters, now has 72 to 432 failures, by the version, where it had none. It has none at 100 and 150 µs a packet.

**Attempts that failed.** Counting the 5.5 s in time awake let a second, short pause put an error off to 11.9 s (seed 1007003437). They count by the clock. Ending them at 9.75 s awake in all was [a bug of its own](long_pause_listens_too_briefly.md).

**A stall amid the listening began it again.** `Trial.EveryPromiseHoldsUnderFaults` failed once in CI, and its output was lost. It then failed in 3 of 120 runs, all three among the 24 that shared 32 cores with well over 100 busy processes.
In two, a worker woke from a pause of 7 s, listened, and waited for a core for 0.5 to 0.75 s. That counted as a new pause, with 1.5 s of listening of its own, so a stall put the error off by up to three times its length.
Now the last 1.5 s before the deadline pass only while the process runs, however often it is stopped. Only the time until a timer is due counts as running, so a process that gets a moment of a core every 2 s still asks 20 times.
Letting the judge allow listening after each stall would have matched the old code, and was rejected as weaker.
The third run showed a fault of the judge ([replaced tests](../replaced-tests.md)), and a read of 1.2 MB that took 14 s at 30% loss.
