# Without `survive`, a rank that dies of an exception can still end all the others

Under `sennit run --restart`, one rank of four dies of a `bad_alloc` inside a save, or of an exception from its `on_wait`. The others get `canceled`. Or it leaves `main` while they read its region, and they get `bad_key`.
Neither is a `PeerFailed`, so a program that catches only that exits on every rank, and the checkpoint is lost. Killing the rank at the same place costs nothing. **Found by** the author of [the fix for a destroyed checkpoint](exception_amid_save_kills_plain_job.md).

**Cause.** The group is aborted, or the region closed, before anything shows whether the rank will exit. A job with `survive` can recover either way. In any other, only a restart begins a new epoch.

**Attempts.** All were built, run and taken back.

1. A call that gives up failed its group with `peer_closed`, as a destroyed checkpoint does. The job then finished after both exceptions. But a job whose ranks catch the error and go on without saving, as they may, then hung:
   they waited in `refresh` for a restart that never came.
2. An access to a key that had just been closed failed with `revoked`, as it does with `survive`. The job then finished after the closed region. But one whose rank catches its exception, while the readers catch `bad_key`, hung in the same way.
3. A rank that got `canceled` waited up to 4.5 s to see whether the other closed its job, and then threw `PeerFailed`. With the second, this saved the job in all three cases. But a job whose ranks catch the error and exit with status 0 hung:
   a rank closes its job before its status is known, and one that exits well is not restarted.
4. A rank that got `canceled` waited up to 4.25 s for the world to fail, as it does when a restart has really come. That saved the job after both exceptions, and no control hung. It was left out because it is a guess at how long an exit and a restart take.
   Every `canceled` of a checkpoint comes that much later, also in jobs that have no restarts, and a slower exit still loses the job. It does nothing for `bad_key`.

**Why no error is always right.** Take two runs in which the region closes, or the call gives up, and the rank then does nothing that the library sees. In one it exits later. In the other it waits for a message that the others send once they have their error.
They look the same until that error is given. A `PeerFailed` hangs the second in `refresh`, any other error loses the first, and giving none hangs the second too. So while only a restart begins an epoch, a fix can only wait for a while and guess.

**What would mend it.** `refresh` would have to begin a new epoch without a restart, which is what `survive` does. Until then use that, or on `canceled` and `bad_key` call `refresh` for a limited time: the others' copies are intact while they live.

**Fix.** [`recover` serves jobs without `survive` too](../plain-recovery.md). The test is the scenario `failed_call_kills_plain_job`.
