# What happened

A stranger who can reach the stores of two starting torch jobs with one key can still [lead a rank of one into the other](torch_rank_led_to_other_job.md), if the stores have the same name. That is so for files of one path on two machines,
and for stores that are neither a `TCPStore` nor a `FileStore`.

**Cause.** The ranks then share nothing that the stranger cannot copy, but for the key, and that is the same in both jobs.

**Attempts.** For a store of another kind no fix is possible, short of refusing it: torch's interface says nothing of where it is. For files, the inode's number would tell most apart. But a stranger who can write to them has probably made them, and can
choose it, and some shared file systems give each machine another.

**Test.** `tests/bugs/torch_unnamed_stores_mix`, which is open. A `SENNIT_KEY` for each job avoids it.
