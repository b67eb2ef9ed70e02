# A second history removed the first, once it had reached its number

**Found by** a review of the fixes to c69290e7, made by a model. A job had none of the earlier disks, and began afresh. A later job with all disks was refused only while the new history had the lower number. After that it removed the earlier version with no error.

**Cause.** A version did not say what it stemmed from, so another history looked like a stale disk.

**Fix.** A job that finds nothing saved draws 24 bits, and every job that goes on from its versions keeps them. They are the upper bits of the write's number, so earlier releases read the folder as before. A version with other bits is a second history, whatever its number. Restores and writes beside it are refused, and it is never removed. Two histories draw the same bits once in 16 million times.

**Tests.** The scenario of this name, and `stale_disk_of_earlier_release_is_no_second_history`.

Two branches from one version have the same bits. [Stored ancestors](longer_branch_hides_earlier_one.md) tell those apart.
