# A stale disk stood in for an unreadable one

An independent test of c69290e7, made by a model, found it. Step 10 was restored although an unreadable disk had step 100.

**Cause.** The restore assumed that every disk has every commit. One that sat a job out has not.

**Fix.** The error is reported, unless at most `copies` machines, and fewer than half, are unreadable. An older version is still possible if all the others sat the later job out.

**Test.** `OnDisk.AStaleDiskDoesNotStandInForAnUnreadableOne`.

**Cost.** A job of two machines restores only once an unreadable disk is mended or emptied. A tester took that for a bug, but it cannot be avoided: the readable disk has the same bytes whether or not a later job went on from the other. The error says how to go on.
