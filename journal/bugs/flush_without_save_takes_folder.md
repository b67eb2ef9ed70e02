# A reader's `flush` took the folder over

An independent test of c69290e7, made by a model, found it. The running job's writes then failed.

**Cause.** `flush` wrote the restored version again.

**Fix.** It returns that version, whose commit the restore has synced.

**Test.** `OnDisk.AFlushWithoutASaveChangesNoFile`.

**Cost.** Only a save makes up for a lost disk's copies.
