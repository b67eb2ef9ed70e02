# The doctor said that two builds refuse each other, though a job ran across them

**Found by** an independent test of the fixes to a86206d6, made by a model. The other build was a86206d6, which has the same wire version and an earlier header for the doctor's probes.

**Cause.** The doctor took any difference in the probe's version for one of the wire.

**Fix.** It says what it knows: the versions differ, the path cannot be tried, and jobs may be refused.

**Test.** The scenario of this name. It sends the first bytes of the earlier header, in place of running that build.
