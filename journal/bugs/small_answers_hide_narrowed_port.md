# A blocked port went unnoticed

**Found by** staging two guesses about the late errors of the trial `blocked_hub`, as `small_answers_hide_narrowed_port` and `slow_partners_hide_blocked_port`.

**Cause.** A port counted as healthy until the very process that it had pinged was known to have run since. Small answers counted as proof that data passes.

**Fix.** [Each port has a lease](../port-leases.md), which only padded answers renew.

**Test.** `NarrowedHub.SmallMessagesDoNotPutThatOff` and `Machines.ABlockedPortIsFoundAlthoughAllWhoCouldBePingedAreBehind`, which were expected failures.
