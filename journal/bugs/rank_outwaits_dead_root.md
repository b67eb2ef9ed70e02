# What happened

With `survive`, rank 0 held the bootstrap server and died for good before the job had started. The other ranks of its machine waited for `join`'s timeout.

**Cause.** They outwaited a server that had gone, since they might be replacements that a running job has yet to call. But with the port closed, no job could call them.

**Fix.** After the peer timeout one of them opens the server, and tells it that rank 0 has ended. A running job then finds them. Otherwise they are told that rank 0 never arrived, unless it returns within 11 s.

**Test.** `Joining.FailsOnTheRootsMachineToo*`. **Cost.** They no longer wait for a rank 0 that takes longer.
