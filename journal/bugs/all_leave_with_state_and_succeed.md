# All ranks leave with state that is only in memory, and succeed

**Found by** an independent test of 38b7dbca, made by a model. All ranks got notice while their work was saved only in memory. `sennit run` exited with 0 if the job had teams, or had once looked into an empty folder with another checkpoint. Without either, the ranks got `data_lost`.

**Cause.** `secure_checkpoints` exempts teams, and `saves_only_in_memory` asks whether the job has ever had a folder, and not whether each checkpoint has one.

**Fix.** A team whose leaving ends the job gets `data_lost`, as a job without teams does. Each copy says whether its own checkpoint has a folder, so another that has one excuses nothing.

**Test.** The scenario `all_leave_with_state_and_succeed`.

**What remained.** A team that left before the others got no error. Giving it `data_lost` was tried, and undone: the guide lets a team go with all that it holds while the job goes on, and `Elastic.ATeamThatHasLeftIsGoneAndSparesBeginANewOne` demands status 0 of it. The other teams get the event of its end, and the last to leave gets the error.

No rule could refuse one of these programs and not the other. Each team of [the farm](../../examples/farm.cpp) saves in memory, calls `resize` and `recover`, and leaves on `has_left`. Those are the scenario's calls, and the farm's image is exact because the other teams redo the work. Nor can the state be kept, since a team's checkpoint has no reader outside that team.

**Second fix.** The calls now differ: the farm [gives `teams_redo_lost_work`](../endings.md#teams), and any other team gets `data_lost`. The scenario `team_leaves_with_state_and_succeeds` tests it.
