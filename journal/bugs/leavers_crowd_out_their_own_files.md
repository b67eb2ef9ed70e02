# Leavers of one team crowd out their own files

**Found by** an independent test of 7244f609, made by a model. Two leavers had a version of 64 MB, and the empty heir had 70 MB. One of them threw that no machine could take its files, although the heir ended with every part. An unfinished file stayed there. Nothing was lost.

**Cause.** Each leaver sends its copy of a part under a name of its own, so the heir needs room for all copies that arrive at once. A leaver that finds the disk full does not repeat its offer, and the rest of its batch makes the unfinished file again.

**Why it stays.** No fix was built. A second offer would have to wait until the other leavers are done, which none of them knows. The heir could accept each file from one sender at a time, but must then notice a sender that has died. The error is on the safe side, since it tells the operator to keep the disk.

**Test.** The scenario of this name, which is expected to fail.
