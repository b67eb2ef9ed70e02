# At a hub, the error for a blocked port could come 2.8 s after a pause

**How it showed.** In a simulated hub of 3,000, blocked ports that were paused for 8.5 s were reported up to 2.15 s after they woke. A process may listen for 2 s after it wakes, and [the fix for paused waiters](port_check_gives_up_paused_waiter.md) gave it 1.25 s from when it was singled out, which can take 1.5 s.

**Cause.** Its quick retries began only once a neighbour had been answered, so the time for them had to be added.

**Fix.** They begin 8.5 s after its own proof at the latest, or as it wakes, and nothing is added.

**Tests.** `Contract.AHubThatIsAskedLate*`. In simulated hubs of 3,000, at 20 and 30% loss and on six seeds each, a pause of 4.9 s still fails no waiter. Those blocked ports are now reported 1.75 s after they wake.

**Cost.** None in those runs, which send the same number of packets as before.

**What is left.** That holds for half of the 30 ports in that run. With a pause of 5 or 8.5 s the others are reported 17 to 21 s after the fault, as they were before this fix.
It looks like [a fault amid trouble](hub_error_is_late_amid_trouble.md), with the pause as the trouble, but its cause was not traced.

**An attempt that failed.** Only cutting the added time off, 1.95 s after waking, failed one waiter in 3,000.
