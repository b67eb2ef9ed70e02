# A reader's `flush` took the folder over

An independent test of c69290e7, made by a model, found it. The running job's writes then failed.

**Cause.** `flush` wrote the restored version again.

**Fix.** It takes nothing over, and [adds only the files that are missing](flush_after_restore_leaves_one_copy.md).

**Test.** `OnDisk.AFlushWithoutASaveChangesNoFile`.

**Cost.** None.
