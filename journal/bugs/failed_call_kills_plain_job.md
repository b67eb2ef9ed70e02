# Without `survive`, a rank that dies of an exception can still end all the others

**This bug is open.** Under `sennit run --restart`, one rank of four dies of a `bad_alloc` inside a save, or of an exception from its `on_wait`. The others get `canceled`. Or it leaves `main` while they read its region, and they get `bad_key`.
Neither is a `PeerFailed`, so a program that catches only that exits on every rank, and the checkpoint is lost. Killing the rank at the same place costs nothing. **Found by** the author of [the fix for a destroyed checkpoint](exception_amid_save_kills_plain_job.md).

**Cause.** The group is aborted, or the region closed, before anything shows whether the rank will exit. A job with `survive` can recover either way. In any other, only a restart begins a new epoch.

**Attempt.** A call that gives up failed its group with `peer_closed`, as a destroyed checkpoint does. The job then finished after both exceptions. But a job whose ranks catch the error and go on without saving, as they may, then hung:
they waited in `refresh` for a restart that never came. That was taken back. Calling a closed key a `PeerFailed` would do the same to every program that uses a stale key, so it was not tried.

**What would mend it.** `refresh` would have to begin a new epoch without a restart, which is what `survive` does. Until then use that, or on `canceled` and `bad_key` call `refresh` for a limited time: the others' copies are intact while they live.

**Test.** `tests/bugs/failed_call_kills_plain_job`, which is expected to fail. One of its controls is the job that goes on.
