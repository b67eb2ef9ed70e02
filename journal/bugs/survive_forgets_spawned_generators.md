# A generator spawned other children

Found by an independent test of c69290e7, made by a model. A replacement got its first batches again, and a survivor skipped one.

**Cause.** Its seed sequence was not committed.

**Fix.** It is.

**Test.** The scenario of this name, with the finder's fault and control.
