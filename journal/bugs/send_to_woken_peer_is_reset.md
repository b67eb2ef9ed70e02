# A send to a peer that has just woken can fail

**Found by** `Gone.EveryKindOfPendingOperationFailsWithinTenSeconds/udp_pause`, which failed once in CI. The bug is open, and is not traced.

**How it showed.** A peer was paused amid large transfers, and was given up in time. It was woken, and emptied its queue. The next send to it then failed with `session_reset`.
With 30 copies on eight cores, the test failed in 1 of 90 runs of a86206d6, and in none of 90 of 2399fb2c.

**Cause,** which is a guess. The peer's full socket may have dropped the reset. Its question about the old session would then cross the hello of the new one, and one of them would replace a session that had already carried the send.

**Test.** The test above is right, and stays as it is, so it can fail now and then.
