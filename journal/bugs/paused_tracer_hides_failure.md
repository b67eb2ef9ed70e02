# With `SENNIT_TRACE`, one paused rank kept a crash from the survivors

**How it showed.** Ranks shared a trace. One was killed, and another was paused while it added its trace. The survivors got no error for as long as that pause lasted.
**Found by** a tester of what operators use.

**Cause.** An endpoint waited for the file's lock without a limit as it opened and as it ended, and a revocation does both.

**Fix.** Opening takes no lock. Ending waits for as long as the file grows, and gives its trace up once a holder has added nothing for half a second.

**Test.** `Trace.AWriterThatIsPausedWithTheLockHoldsNobodyUp`. The tester's job of eight ranks passes too.

**Cost.** Such a pause loses the traces that end during it, with a line on stderr, and delays each endpoint's end by half a second.
