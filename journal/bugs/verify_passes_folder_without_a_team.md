# `verify` passed a copy that lacked a whole team

**Found by** an independent test of 869f71c4, made by a model. A copy had `team-2` and no `team-1`, and `sennit checkpoint verify` exited with 0.

**Cause.** A team that never saves leaves the same gap, and the loss of the last team leaves none.

**Fix.** The command fails for a team that has left [its sign](further_teams_are_not_restored.md), and has nothing stored. Folders of earlier releases have no signs until a job writes to them, so there it only names a gap.

**Test.** The scenario of this name removes the first, the middle and the last team.
