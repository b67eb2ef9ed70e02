# Without /proc, a large region with an inaccessible page was accepted

**Found by** a review of the known issues, made by a model. It showed as the title says.

**Cause.** Only its ends were checked if the mappings could not be read.

**Fix.** Every page is then touched, as for a small region.

**Test.** `Regions.OnePageWithoutTheRightIsRefusedWithoutProc`.

**Cost.** Without /proc, registration makes a region resident unless it is `sparse`.
