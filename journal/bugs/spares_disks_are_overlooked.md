# A job with spares deleted the version on their disks

An independent test of c69290e7, made by a model, found it. A job began at step 20, grew onto the spares, and deleted their version 100.

**Cause.** Any write of an earlier job counted as replaceable.

**Fix.** In part. A write leaves such a disk alone and fails, and a restore that sees both histories refuses to choose. **Still open:** the first restore asks no spare, and so gives step 20. See [the design](../unseen-disks.md).

**Test.** The scenario of this name. `spares_version_is_not_restored` is expected to fail.

**Cost.** Every rank lists the folder once in each write.
