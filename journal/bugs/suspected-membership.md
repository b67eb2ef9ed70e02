# What happened

These were suspected from reading, and have been tried.

| suspicion | result |
|---|---|
| A stranded minority passes that on to a majority. | True: [fixed](stranded_minority_strands_majority.md). |
| A replacement that is admitted twice is in neither list of the `Recovery`. | True: [fixed](replacement_admitted_twice.md). |
| `finish` is held up if a head and its second both die. | True: [fixed](finish_lost_with_head_and_second.md). |
| If a quarter of the machines vanish, some are found one or two timeouts later. | True, and see below. |

## A quarter of the machines

A machine whose watchers have all vanished with it is found by those who take their place. They used to take it after a timeout, and now do at the first suspicion, after a quarter of one.
Survivors always learnt of the failure in time, from the first loss. What was late was the end of the recovery.

With 75 of 250 machines silent (`sennit sim recovery --ranks 500 --per-host 2 --silent --machines 75 --round-trip-us 1000 --tunnel-us 100 --queue 4M`, network seeds 1 to 3), the recovery
took 1.4 to 9.3 s from the detection, and now takes 3.0 to 7.3 s. So it is shorter at worst, but each further layer of lost watchers still costs about 2 s.

The ring now has a further edge, which passes over silent machines. So one that has lost all its watchers is watched whole as soon as the machines before it are suspected, and not one rank at a time through the tree.
With 62 of the 250 silent, the recovery ended 10.8 to 15.0 s after the fault (seeds 1 to 6), and now ends after 10.8 to 12.7 s (seeds 1 to 12). The busiest machine's packets went from 5,900 to 12,200, to 5,300 to 8,400.
No promise waits for this: the epoch is revoked after 7.9 s. The test is `Overlay.AMachineWhoseWatchersAreAllSilent*`.
