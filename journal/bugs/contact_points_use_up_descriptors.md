# A surviving job ran out of descriptors on a machine with many addresses

**Found by** an independent test of the fixes to a86206d6, made by a model. With 100 addresses in the root's subnet and a limit of 1,024 files, no checkpoint could be written.

**Cause.** The [attempt to listen at further addresses](join_misses_hosts_other_address.md) opened a whole bootstrap server for each, with 14 descriptors and 2 threads, and had no bound.

**Fix.** That attempt was undone.

**Test.** The scenario of this name.
