# What happened

Under hand-set variables, a peer read the memory of a rank's static object half a second after `exit` had destroyed it, with success.

**Cause.** The exit handler that reports a rank's end waited up to 1 s for the bootstrap server. It runs among the static destructors, and memory is disowned only after the last of those.

**Fix.** The handler only sends. The wait is a closing action of `AtExit`, which follows the disowning.

**Test.** The scenario `end_report_keeps_memory_open`. **Cost.** None.
