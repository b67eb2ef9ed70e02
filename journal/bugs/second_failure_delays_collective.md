# What happened

An all-to-all failed for a silent rank after 8.5 s, but returned only after 16, because a second rank had stopped with one of its sends pending.

**Cause.** A send cannot be withdrawn, so the call waited for a second timeout.

**Fix.** Once a silence has failed the group, each member that still has a transfer of a failed call is told directly, and is asked at each look. One that does not answer
within three looks (0.6 s) loses its session, by the new `Endpoint::give_up`. Copying was no way out: the transport has borrowed the bytes, and a matched receive cannot be copied.

**Tests.** The scenario `second_failure_delays_collective` (9.2 s), `ASecondSilentRankDoesNotKeepTheBuffersOfAFailedCall`.

**Cost.** In that case an outage of 0.6 s fails what other groups have pending with that member. The 10 s come first.
