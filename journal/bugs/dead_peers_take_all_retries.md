# Beside thousands of dead peers, one late or lost answer left a live peer unasked for 6 s

**How it showed.** On [a busy core](dead_peers_starve_on_busy_core.md), beside 7,000 dead peers, a cut of 4 s got up to 69 of 300 live ones given up.
It needs no busy core. With a cut of 1.5 s that ends 3 s before that one, 63 were given up: `trial 7000 twice`, of the scenario `dead_peers_starve_live_ones`.

**Found by** logging every check of the live peers in that trial.

**Cause.** All retries shared one budget, and the dead used it up. A live peer whose answer was lost or late was retried like them, and so hardly ever.
It was next asked in the last eighth of its deadline, where [one retry always leaves](dead_peers_starve_live_ones.md). Any cut that covered that second was then enough.
A busy core made answers late, and the cut did the rest.

**Fix.** Peers that are in touch have one budget, and all others have a second. An answer pays into the first, or if that is full into the second.

**Test.** `ProbeBudget.PeersThatAreInTouchAndThoseThatAreNotLeaveEachOtherTheirRetries`, which the scenario `dead_peers_take_all_retries` runs. Without the fix 2 of its 20 questions leave.

| live peers given up, of 300 | before | after |
|---|---|---|
| two cuts | 63 | 0, 0 |
| one cut, on a core with 3 busy loops | 3, 1 | 0, 0 |
| with 6 | 23, 3 | 0, 0 |
| with 12 | 0, 0 | 0, 0 |

40,000 simulated fault runs, with hubs and detours among them, and 800 of survival broke no promise. Three gathers of 8,000 took exactly as long as before.
[The gather from strangers](strangers_overload_slow_root.md) had no failure in 16 seeds at 150 µs a packet, and 1,807 in place of 2,625 at 170 µs.

**Cost.** An endpoint that retries many peers of both kinds at once may send twice as many probes: 200 a second that no answer has paid for. The limit of 400 a second for a whole machine stays.
Thousands that have only just died are still in touch, and share the live peers' budget until they are given up.

A reviewer measured that on `sim all-to-all --ranks 128 --size 10K --tunnel-us 400 --challenge --loss 2`, which is beyond what a machine can carry. Of 76 seeds 19 had failures, 227 in all, against 15 and 98 before. At 300 µs none has.
The table above is of a first form, in which an answer paid into both budgets. That gave 28 and 473 here, and the same 0 of 300 with two cuts.

**Attempts that failed.**

- The search for paths goes through all silent peers at once, and left the keepalives up to 1.7 s behind. Running whichever was due first about halved that, but 8 to 28 live peers were given up in place of 0 to 6.
- One budget, of which peers that are not in touch must leave half, passed the same trials. But a few peers that had just died would then take every retry from a newcomer.
