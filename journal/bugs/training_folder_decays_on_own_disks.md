# A training folder was lost after its disks were replaced in turn

**Found by** a model that tested training folders. With finished jobs between the replacements, the last job got `DataLost` although its commit was whole. Commit 3dbe2ede had brought that in.

**Cause.** [The beginning](../before-the-loop.md) was flushed only by the folder's first job, so `copies` counted over the folder's whole life.

**Fix.** A later job flushes it, which gives it to the present disks. A recovery saves it again, which is written in the background.

**Failed attempt.** A flush in each recovery let one stalled disk stop the job, as a tester showed.

**Cost.** With a folder, each recovery copies the first state, and ranks keep two versions of it. That was not measured.

**Test.** The scenario of this name.
