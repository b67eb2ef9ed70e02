# What happened

In a job that survives failures, a rank was paused and written off. Later another rank was replaced. The first woke, and wrote into the replacement's memory through an endpoint beside the job's.

**Cause.** A rank refused only the incarnations that it had seen go ([written_off_rank_still_writes](written_off_rank_still_writes.md)).

**Fix.** The view lists the job's former members, and a rank refuses them all as it enters an epoch.

That list also closes a gap which was found by reading. A candidate may be admitted and lost without hearing of either, and is then still a candidate. If the job had run without it meanwhile, the others refused its incarnation for good,
and yet could admit it to a later vacancy. Now it is not proposed, and its `join` fails.

**Tests.** The scenario `replacement_serves_earlier_loss`, `Membership.ACandidateIsTakenAgainOnlyIf*`.

**Cost.** 35 bytes for each former member in a view, which only replacements are sent. As at the bootstrap server of other jobs, the list is bounded, by 1,024 more than the job has ranks.
