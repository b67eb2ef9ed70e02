# `verify` passed folders with links, which no job restores

**Found by** an independent test of 869f71c4, made by a model. A checkpoint's folder or files were symbolic links. `sennit checkpoint verify` exited with 0, and a job refused the folder. The command also said nothing of a copy that had `team-2` and no `team-1`.

**Cause.** The command follows links, since it must also read other users' folders.

**Fix.** It fails for a link on the way to the latest version's files. The missing team has [a page of its own](verify_passes_folder_without_a_team.md).

**Test.** `OnDisk.TheCommandFailsForLinksThatNoJobFollowsAndNamesAMissingTeam`.
