# On loaded cores, `sennit top` blamed the master of a farm

**Found by** the scenario `top_blames_finished_ranks`, which failed once on a loaded machine. None of its last ten views named the slow worker's machine.

**Cause.** A waiter that gets its core late is blamed only if its wait has no other cause. A wait for any peer never had one, although each busy rank was blamed for it. So a master that was sampled late took the blame for all its idle workers too.

**Fix.** While any rank is busy, that is the cause of a wait for any peer.

**Tests.** `Top.BlamesNoStarvedRankOfAFarmThatWaitsForABusyOne`. Both commands also watched one farm together, beside 16 busy loops on three cores. The old one missed the slow machine in 7 of 39 views, and the new one in none.

**Two other unsteady tests.** `top_sees_waits_on_one_core` and `top_names_slow_machine` judged the first view that had all ranks. On loaded cores its three seconds included the job's start: in the first test's view, the ranks that were to sleep had still been waiting in one round. These tests and their like now judge a later view, with the same limits.
