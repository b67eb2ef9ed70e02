# `sennit run --restart` exits with 0 although a team has crashed amid its work

**Found by** an independent test of a86206d6, made by a model. The other teams were in `finish`, which succeeds without a team that is gone.

**Cause.** The restart finds the job finished, and exits with 0 as an unneeded spare. Its status stands for its predecessor's.

**Failed.** A rank's record kept its team's berth, and an unneeded restart failed unless another rank had that berth. That passed the check. But the farm then exited with 1 after a complete image, since its other teams do a lost team's shots. So the change was undone.

**Why it stayed.** Only the program knows whether a lost team's work was its own. `finish` would have to fail once in teams that have not read the event, which would break the rule that a failure stops only its own team.

**Not tried.** That alone would not do either: the others would recover and finish again before the restart has come. `finish` would have to wait for the restarts that a launcher has promised, so launchers would need a say in the job's agreement. Failing only the restart of a team with a folder would break each farm that has one.

**Fix.** [The program says so](../endings.md#teams), by `teams_redo_lost_work`. Without that word, `finish` ends the job with `data_lost`, so nobody recovers or waits.

**Test.** The scenario of this name, and `lost_team_needs_the_callers_word`.
