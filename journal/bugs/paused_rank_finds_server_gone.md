# What happened

A rank that was paused for 13 s while it waited to join failed with "the bootstrap server has gone", though the server was there.

**Cause.** Any failed request counted as an absence, if the last notice was older than the peer timeout. That included `session_reset`, which only a live server can cause.

**Fix.** An error that proves a live server does not count. **Test.** `Joining.OutlastsAPauseOfTheWaitingRankItself`. **Cost.** None.
