# What happened

A holder of the key sent a member of a surviving job reports in the name of ever new replacements. 10,000 of them left 7.7 MB behind in a job of 16, and there was no limit.

**Cause.** The list of ready replacements in each such report was kept until the next view, though the sender had never asked to be sponsored, or had failed since. The bound on contacts did not cover it.

**Fix.** It is kept only for as long as the sender is sponsored, which is also the only time at which it is read.

**Test.** `Membership.KeepsNothingOfCandidatesThatHaveComeAndGone`.

**Cost.** None.
