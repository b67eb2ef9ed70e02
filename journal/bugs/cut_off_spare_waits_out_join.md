# A spare that is cut off for the whole of a short job waits for `join`'s timeout

**Found by** a model's recorded check of a7e0636c, with a one-way cut of 4 s. The spare's launcher exits with 0, but two minutes after the others.

**Cause.** A newcomer gives a job up when the members that it was referred to have exited. This spare was acknowledged by the server, but missed the referral.

**Failed.** f2288d1e let it leave a peer timeout after the server's port had bounced, which cut the wait from 116 s to about 20 s. A tester then kept the first machine away for 25 s before the job had begun. The spares exited with 0, and the job ran without them. That is worse, so the change was undone.

**Why no fix is possible.** The spare sees a few seconds of silence, and then a closed port. It sees the same if the first machine reboots before the job has begun, and must then wait. Nothing of a finished job is left to ask. A spare that never reached the root likewise cannot tell a finished job from a late one.

**Tests.** The scenario of this name and `unmet_spare_waits_out_join` are expected failures. `spare_leaves_job_that_never_began` guards against the failed fix.
At 091e0f89 the spare of `unmet_spare_waits_out_join` once exited with 0 after its timeout, as it should, and then failed as usual in 24 runs of 24. That run kept no log, and is not traced.
