# A flushed history was passed over and removed if its last commit was cut short

**Found by** an independent test of 7244f609, made by a model. The bug came with 6dda0f5b, and was in no release.

**How it showed.** Step 100 was flushed. One job died amid the commit of step 101, and the next amid its first write. A job on other machines then began afresh. A job with all disks restored that one's step 1 and removed the long history, and `verify` exited with 0.

**Cause.** A survey took a write that was never called durable for worthless. But a disk removes the durable version as soon as it commits a later one, which is then all that is left of it.

**Fix.** That part of 6dda0f5b was undone, so such a job is refused again. A [needless refusal](interrupted_commit_blocks_later_jobs.md) is the milder bug.

**Test.** The scenario of this name, which arranges the files that the crashes leave.
