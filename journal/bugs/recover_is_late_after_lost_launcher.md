# Without `survive`, `recover` can take over 35 s to fail after the root's launcher is killed

**Found by** the case `launcher` of the scenario [recover_waits_for_rank_that_failed_for_good](recover_waits_for_rank_that_failed_for_good.md), on a loaded machine. Of eight further runs, five took 18 s, two 27 s, and one passed the limit of 35 s.

**Cause.** Only an ICMP error late in an attempt showed the port to be closed. The root's machine sends one a second. A capture showed that from the third second on they are shared with the attempt by a detour, and with the other ranks' attempts that this one relays.

**Fix.** An error at any time of an attempt counts, and at any endpoint of the rank, if no answer follows. A server that has lost its port has also lost the job, so no later one is needed.

**Failed.** We first guessed that notices to the dead rank used the errors up, and held those back. Of 17 runs, seven still needed a second attempt, and two passed the limit.

**Test.** That case, unchanged, as the scenario of this name.
