# An interrupted commit kept a disk full

An independent test of c69290e7, made by a model, found it. Every write of every later job failed.

**Cause.** `ID.written` was removed only after a later commit, whose room it took.

**Fix.** A write that finds a disk full runs `Clearing`. A `flush` then tries once more, which at first it did only if the save had begun a write.

**Test.** `OnDisk.AnInterruptedCommitDoesNotKeepADiskFull`.

**Cost.** That one write still fails.
