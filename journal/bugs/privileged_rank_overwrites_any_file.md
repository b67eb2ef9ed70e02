# A set-user-ID program that joined a job overwrote any file that its caller could read

**How it showed.** A user opened one of root's files for reading, and named that descriptor in `SENNIT_JOB_RECORD` to a program that was set-user-ID root. Its `join` wrote a record over the file.
**Found by** the reviewer of [wrapped_rank_joins_last_job](wrapped_rank_joins_last_job.md), whose fix had caused it.

**Cause.** The rank opened the descriptor anew through /proc, for writing and with its own rights. It checked only the device and inode, which the same variable gave.

**Fix.** It opens only a regular file that has no name and belongs to the real user, as a launcher's does. It holds the file from before that check, so that it cannot be swapped.

**Tests.** `RankRecord.*`.

**Cost.** A rank that has lost the descriptor and runs as another user than its launcher, as under `sudo`, has no record. It had none before either fix.
