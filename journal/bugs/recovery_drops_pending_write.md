# A recovery dropped the write that was under way

An independent test of c69290e7, made by a model, found it. `durable` stayed behind until the next save.

**Cause.** Nothing offered the version again.

**Fix.** A restore from memory does so if a write is due.

**Test.** The scenario `stalled_disk_blocks_restore_from_memory`, which waits for `durable` without a flush.

**Cost.** None.
