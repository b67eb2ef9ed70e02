# A reader starved beside a writer

An independent test of c69290e7, made by a model, found it. Nine of ten restores had no result after 6 s.

**Cause.** Parts were opened one by one, while the writer removed them.

**Fix.** A restore and `verify` share `for_each_stored`, which opens all files before it reads any. Both look again if a later version has come.

**Test.** `OnDisk.APartThatWasOpenedOutlivesItsRemoval`.

**Cost.** A reader holds files for up to a quarter of its descriptors.
