# What happened

Listing every way to wait (docs/internals/waits.md) showed two more that missed a revocation. A thread that slept on the descriptor of
events was not woken. And `sennit_next_event` returned `SENNIT_TIMED_OUT` at once, so a loop on it spun for ever.

**Cause.** Only an event raised the descriptor, and the C binding took any absence of one for a timeout.

**Fix.** The descriptor becomes readable for good when an endpoint stops for any reason but its own closing. `sennit_next_event` returns that reason.

**Tests.** The ways "event wait" and "event descriptor" of `Waits.InCppEndWhenTheirEpochIsRevoked` and `Waits.InCEndWhenTheirEpochIsRevoked`.

**Cost.** None.
