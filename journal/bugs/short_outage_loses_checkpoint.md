# What happened

A machine came back from a cut of 9 s with its accusations, and two others that had been paused for 4 s were written off. They kept each other's copies.

**Cause.** A suspicion had no age and no owner, and only a grace of 0.53 s stood between it and the proposal.

**Fix and cost.** See [sick_leader_expels_healthy_machines](sick_leader_expels_healthy_machines.md). Each member counts the whole timeout from when it hears an accusation, so a stale one is worth nothing.
Time without a quorum is not counted, which covers a blackout that ends for all at once.

**Tests.** `WriteOff.TakesTheWholeTimeoutHoweverStaleTheAccusationIs`, `WriteOff.TimeWithoutAQuorumDoesNotCount`, and the reproduction.
