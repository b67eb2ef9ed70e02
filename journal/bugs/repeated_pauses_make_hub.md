# A few pauses made a process of a small job a hub, and put an error off

**How it showed.** A simulated process with 200 peers is paused three times for 1.5 s, and runs for 0.5 s in between. Then two peers' ports are blocked. Neither got its error within 10 s.

**Cause.** A process counted as [behind](slow_root_is_given_up.md) if one pause followed another sooner than it had lasted. It then widened its gap 28 times, became a hub, and neighbours vouched for the blocked ports.

**Fix.** The second late packet must have come within 50 ms of the reading of the first. A process that keeps up for longer than that between its pauses is not behind.

**Tests.** `SmallHub.RepeatedPausesDoNotPutOffTheErrorForABlockedPort` and `Contract.AProcessThatKeepsUpBetweenItsPausesIsNotBehind`.

**Cost.** None was measured. A process that really is starved [still has late errors of this kind](hub_error_is_late_amid_trouble.md).
