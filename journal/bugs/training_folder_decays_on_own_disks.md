# A training folder was lost after its disks were replaced in turn

**Found by** a model that tested training folders. With finished jobs between the replacements, the last job got `DataLost` although its commit was whole. Commit 3dbe2ede had brought that in.

**Cause.** [The beginning](../before-the-loop.md) was flushed only by the folder's first job, so `copies` counted over the folder's whole life.

**Fix.** It is flushed after each restore, which gives it to the present disks.

**Cost.** With a folder, each recovery waits for the disk. That was not measured.

**Test.** The scenario of this name.
