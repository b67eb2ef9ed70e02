# A part that could not be opened was called lost, and deleted

An independent test of c69290e7, made by a model, found it. Parts that were private to root gave `data_lost`, and the next save replaced them.

**Cause.** Every failure to read counted as a lost copy.

**Fix.** Only a missing or damaged file is lost. Other errors are `system`, and the version stays protected.

**Test.** `OnDisk.APartThatCannotBeOpenedIsNeitherLostNorReplaced`.

**Cost.** None.
