# A full disk refused saves in memory

An independent test of c69290e7, made by a model, found it. Every save threw if a disk was full from the start.

**Cause.** A failed claim refused the save.

**Fix.** It counts as a failed write, and each save or flush tries again.

**Test.** `OnDisk.ADiskThatIsFullFromTheStartRefusesNoSave`.

**Cost.** None.
