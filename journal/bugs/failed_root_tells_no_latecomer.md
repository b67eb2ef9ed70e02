# What happened

All ranks of the first machine failed before they joined, and its launcher closed the bootstrap server at once. A rank that arrived a moment later waited for `join`'s timeout.

**Fix.** If the job has not started, the server stays for the 6 s that the launcher stays anyway, and then tells all that have come. For a later rank, a root that has gone looks like one that is late.

**Test.** `Joining.FailsForARankThatComesJustAfter*`. **Cost.** Ranks that were waiting already are told 6 s later, and the port is taken for that long.
