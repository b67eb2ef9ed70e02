# A commit that was cut short can stop a much later job

**Found by** an independent test of 28b7f5ce, made by a model. A job died when only one disk had committed its version. That disk sat out the next jobs, and none of those that saved had a disk with the uncommitted folder. A job with all disks is refused for two histories. Nothing is lost, and it goes on once that version is removed.

**Cause.** Only a takeover that sees the uncommitted folder puts it among [the ancestors](longer_branch_hides_earlier_one.md). Before those were stored, the version was removed once its number had been reached.

**Why it stays.** The last job can still see the uncommitted folder, and could pass the version over. But the disks have the same bytes if a job on the first disk alone has restored and flushed it, which made it durable. To undo the stored ancestors would lose data, which is worse.

A takeover has the same doubt, and does pass the version over, or every crash amid a commit would need an operator. That takes a job with no disk of the one that flushed, which [no job can know](../unseen-disks.md#what-no-job-can-know).

**An attempt that was undone.** 6dda0f5b let a survey pass over any write that one of its disks has whole and uncommitted. That [lost a flushed history](interrupted_commit_hides_confirmed_history.md).

**Test.** The scenario of this name, which is expected to fail.
