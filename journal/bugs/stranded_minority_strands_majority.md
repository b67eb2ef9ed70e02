# What happened

A firewall that rejects packets makes a minority take the majority for gone, and give up as *stranded*. If the firewall was lifted before the majority had written that side off,
its report made every member of the majority give up too. This was found by reading.

**Cause.** `stranded` was a flag that every receiver obeyed.

**Fix.** It is now the set of members that were on the leader's side. Any other receiver takes the sender for exited, and goes on. A stranded process also answers later reports, so nobody waits for its vote.

**Test.** `WriteOff.AMinorityThatAFirewallHasStrandedTakesNoMajorityWithIt`. **Cost.** The report's format.
