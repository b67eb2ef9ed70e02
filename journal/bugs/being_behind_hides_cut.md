# A process that was always behind kept a cut from being reported

**Found by** a model's reading of c69290e7.

**Cause.** Each sign that either side was behind began the deadline again, without a bound.

**Fix.** Being behind [excuses only a process with more peers than it can answer](../port-leases.md#who-is-excused). For such a hub the bug is still open.

**Test.** `RationedKeepalives.AProcessThatIsAlwaysBehindOutlastsAShortCutAndReportsALongOneInTime`. An older test demanded that a cut of 15 s fail nothing at such a process. It now demands the error.
