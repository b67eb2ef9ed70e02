# A set-user-ID program that joined a job overwrote a file that it had open

**How it showed.** A program that was set-user-ID root had one of root's files open for writing. Its caller named that descriptor in `SENNIT_JOB_RECORD`, and `join` wrote a record over the file.
**Found by** [the reviewer](review-record-and-stall.md) of [privileged_rank_overwrites_any_file](privileged_rank_overwrites_any_file.md). It is as old as the record.

**Cause.** That fix checks only a file that is opened through /proc. An open descriptor needed just the right device and inode, which anybody who can see the file's name can learn.

**Fix.** A program that has gained privileges at its start makes the same check of an open descriptor.

**Test.** The scenario `privileged_rank_overwrites_open_file`.

**Cost.** Such a program has no record if its real user is not the launcher's. The other variables and settings were not examined for such programs.
