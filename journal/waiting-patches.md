# Patches that wait

These came too late for a whole run of CI and a review, so they are not in the library. Each has tests, and `git am -3` applies it. Each has its own page, with all figures.

| patch | what it gains | what is against it |
|---|---|---|
| [patience.patch](patches/patience.patch), on 600e68e9 | After a false alarm a silent machine is reported in 5.9 to 6.2 s in place of 6.9 to 7.3, simulated. | With waits of 500 ms for a core, the busiest machine's idle packets double. [Its review](joining-spares.md#the-second-of-patience) left it out. |
| [shares.patch](patches/shares.patch), on 600e68e9 | Messages of up to 12 KB travel in fan-in bundles. That halves the simulated gather of 8,000 shares of 4 KB. | It is slower with small sockets and with shallow queues, and a late root reads more. It conflicts with af6a0a81, which mends the same assertion. Shares at the target fit one packet, and gain nothing. |
| [untried-peer-first.patch](patches/untried-peer-first.patch) | In very large jobs, [dead processes seldom hide a live neighbour](bugs/dead_processes_hide_live_neighbour.md). It has no test of its own, and `git apply` applies it. | A test that passes by the luck of its seed fails with it. |

The patch for [the join of spares](joining-spares.md), which the large run needs, has been reviewed and is in the library. Three alarms that came up beside this work are the same with and without the patches:

- `sennit sim faults --seed 3514161003953 --mode drawn` gives a peer up 3.6 s into a cut. It was one of 600 fresh runs with fan-in bundles, and [has since been traced](bugs/dead_processes_hide_live_neighbour.md).
- At 45% loss, two outages of 4.99 s that were under 1 s apart failed 7 of 50 seeds. At 30% loss none failed.
- After a surviving job had finished in the lab, a machine exited 9 s late in 2 of 46 runs.
