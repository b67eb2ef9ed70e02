# A flush after a restore mended no copies

A tester, which was a model, found it. One disk of three was replaced, a job restored and flushed, and the loss of one more disk gave `data_lost`. Another found that such a flush confirmed a commit which had reached only one disk.

**Cause.** The fix of [flush_without_save_takes_folder](flush_without_save_takes_folder.md) returned without a look at any disk.

**Fix.** Each rank adds the copies of which its disk has no intact file, under the name of the write that made the version, and commits it there. Writing the version anew was the alternative, but a reader on some of a running job's machines would then take its folder again.

**Test.** `OnDisk.AFlushAfterARestore*` and `OnDisk.AReaderThatMendsADiskLeavesTheFolderToItsWriter`.

**Cost.** Such a flush reads every copy once, and fails if it cannot write one that is missing.
