# After a long pause, a process listened for under 5 s to a peer that had been silent before

**How it showed.** By reading. A process never waited for over 9.75 s of its running time. If a peer had been silent for 8 s when the process was stopped for a minute, it listened for 1.75 s after it woke.

**Cause.** That limit had been added because `sennit chaos` demanded an error within 10 s of running time, also across a long pause.

**Fix.** It listens for the whole 5.5 s. The time awake is now limited to 14 s, which is the deadline and one such spell, so that a process which only ever runs briefly between long pauses still gets its errors.
Only a second long pause within one silence can meet that limit.

**Test.** `Watch.AfterALongPauseOfOursWeListenAsLongHoweverLongThePeerWasSilentBefore`. `P4-bounded` of `sennit chaos` now allows 6 s after a long pause that began before the 10 s of running time were over
(`Deadline`), as its count by the clock and the simulator's checker already did. Nothing else in it has changed.

**Cost.** An error can come after 14 s of running time, if a pause of 10 s or more lay in between.
