# An earlier folder lost its place in a job of another size

**Found by** a model that tested the upgrade from c69290e7. Going from two ranks to four skipped 96 of 256 samples, and going back repeated half an epoch.

**Cause.** The committed `batch` was multiplied by the new job's size.

**Fix.** It is multiplied by the number of the commit's parts.

**Test.** The scenario of this name.
