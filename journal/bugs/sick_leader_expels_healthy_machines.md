# What happened

With 88% loss on the leader's link, 11 to 21 of 80 jobs wrote a healthy rank off, and up to 6 lost their checkpoint.

**Cause.** One watcher's timeout was enough. The leader proposed 0.53 s later by its own clock, while the refutation had to cross the bad link, and the others accepted whatever was proposed.
The same cause lay behind `short_outage_loses_checkpoint` and `paused_rank_costs_its_machine`.

**Fix.** An accusation is now only a question (`src/job/membership/silences.hpp`). Every member times it for itself, from when it heard it, on a clock that stands still while that member is
paused or suspects a quorum. When all its questions have stood unrefuted for the whole peer timeout it votes, for exactly those suspicions at those counters. A fresh proposal needs the votes
of a quorum. The grace is gone. So that this does not take two timeouts, a watcher asks after a quarter of the timeout (`Endpoint::silence_of`). A suspicion no longer revokes the epoch;
a failed watch still does, so survivors learn as early as before. Neighbours stay linked to a suspect, so it is told by whoever can reach it.

**Tests.** `tests/job/membership/write_off_test.cpp`, and the reproduction. The simulator's `WriteOffChecker` judges every write-off of every run from the true faults, and seeds from
200000000 have a link that loses 60 to 95%, half of the time the leader's.

**Changed test.** `sennit sim recovery` took the first suspicion in a revoked epoch as the detection. Suspicions now come early, so it takes the first failed watch, which is the same moment as before. Its limits stand.

**Cost.** A silent rank is written off after about 10.5 to 11 s, and no longer 9. Simulated, with 320 ranks on 80 machines, from the detection to the next epoch:

| lost | before, s | now, s | packets at the busiest machine, before | now |
|---|---|---|---|---|
| one machine, silent | 0.77 | 2.33 | 569 | 953 |
| a rack of 10 with the leader, silent | 1.16 | 2.76 | 1,313 | 2,435 |
| the leader's machine, killed | 0.22 | 0.22 | 525 | 525 |

A silence of over 2.1 s now floods one suspicion and one refutation, and suspicions reach every rank, not only the heads. The monitor wakes about every 1.5 s. Reports have new fields.
Over 1,500 seeds, 291 ranks were written off where 393 had been.

**Rejected.** Trusting the accused's watchers if all of them agree would have kept 9 s. But in a large job they are no quorum, and most ranks of a machine have no watcher elsewhere.
Starting every member's count only at the first failed watch takes 17 s.
