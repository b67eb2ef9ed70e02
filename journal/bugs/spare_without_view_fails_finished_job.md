# A spare that missed the whole of a short job failed

**Found by** a model that tested 869f71c4. The spare was paused or cut off for 3 s, while the job started and finished.

**Cause.** Only a spare with a view of the job counted as one that had missed its end. This one had only a referral, or behind a cut not even that.

**Fix.** A spare fails only if it has seen the job fail, or has never reached it. The server now acknowledges a spare of its own job. If that server has gone when `join` times out, the spare is not needed.

**Test.** The scenario of this name.

**Cost.** A spare also exits with 0 if the job failed before it began, or if it stays cut off until that timeout. The members' launchers give the job's status.
