# On a busy core, beside thousands of dead peers, live peers can still be given up

**Open,** but its main cause is fixed. With three copies of [this trial](dead_peers_starve_live_ones.md) for each of two versions on eight busy cores, 9 of 12 runs of each gave up to 69 of 300 live peers up, some even before the cut.
**Found by** that bug's own check, at a load of over 100. It is no regression against 962aafe.

**Cause.** There were two. Those that the cut failed had not been asked for 6 s, because [the dead took all retries](dead_peers_take_all_retries.md). That is fixed.

Those that fail before the cut remain. They showed in 3 of 16 runs with an earlier form of that fix, beside 6 busy loops, a build and the simulator: 31, 65 and 104 were given up.
The trial runs its master and all live workers in one process. The master stood still for up to 4 s at a time, and answers that did come were 4 to 8 s old.
The peers that were traced had each been asked about ten times in their last seconds. So the workers seem to have had no processor for as long as a pause that may fail a session, but their side was not traced.

**Attempt.** Letting overdue keepalives go before the search for paths did not help there: 1 run of 8 failed with it, and 2 of 8 without.

With the machine link it passed beside three busy loops, and twice beside eight. It was not tried again at a load of over 100, so it stays open.

**Test.** The scenario `dead_peers_starve_on_busy_core`, an expected failure. It stages the suspected cause, by giving the workers' threads the idle policy, in up to four trials. A peer that gets no core for the timeout [cannot be told from a blocked one](../port-leases.md#what-the-clock-excuses).
