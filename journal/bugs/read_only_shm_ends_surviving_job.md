# With a read-only /dev/shm, every surviving job failed

**Found by** a model that tested 869f71c4.

**How it showed.** Each rank left the job, and said that it could not change its record. c69290e7 did not.

**Cause.** This came with 9145f749. A mark that could not be made was still listed, and removing it later gave `EROFS`.

**Fix.** Only marks that were made are listed.

**Test.** The scenario of this name, which failed before.
