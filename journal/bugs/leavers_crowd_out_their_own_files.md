# Leavers of one team crowded out their own files

**Found by** an independent test of 7244f609, made by a model. Two leavers had a version of 64 MB, and the empty heir had 70 MB. One of them threw that no machine could take its files, although the heir ended with every part. An unfinished file stayed there. Nothing was lost.

**Cause.** Each leaver sends its copy of a part under a name of its own, so the heir needs room for all copies that arrive at once. A leaver that finds the disk full did not repeat its offer, and the rest of its batch made the unfinished file again.

**Fix.** The heir refuses the pieces that follow a failed one, so the other leaver has the room. The first now [waits for the others](../leavers-evidence.md), and offers its files again once the heir has got more.

**Test.** The scenario of this name.
