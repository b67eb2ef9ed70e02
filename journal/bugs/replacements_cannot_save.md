# A job could not save once all ranks that had read the disk were replaced

**Found by** a model's runs of `sennit sim power-cuts` on new seeds, in 2 of 20,000. A job restored from disk, and lost its ranks one after the other before its first save. Every save and flush was then refused, for a version "that this job has not restored".

**Cause.** Replacements were told all of `Folder` but `met`, the write that the job had restored.

**Fix.** `recall` passes that on too, in the same vote.

**Tests.** `OnDisk.AJobMaySaveAfterAllRanksThatReadTheDiskWereReplaced`, and the seeds 731009573 and 731015857.
