# Without `survive`, `recover` can take over 35 s to fail after the root's launcher is killed

**Found by** the case `launcher` of the scenario [recover_waits_for_rank_that_failed_for_good](recover_waits_for_rank_that_failed_for_good.md), on a loaded machine. Of eight further runs, five took 18 s, two 27 s, and one passed the limit of 35 s.

**Cause,** by reading. Only an ICMP error late in an attempt shows the port to be closed. The root's machine sends about one a second, and packets to its dead rank use those up. Each miss costs a peer timeout.

**Fix.** None has been tried.

**Test.** That case, unchanged, as the expected failure `recover_is_late_after_lost_launcher`. It fails only now and then.
