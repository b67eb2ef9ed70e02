# A job with fewer teams left the others' work out, with no error

**Found by** an independent reading of c69290e7's documents, made by a model. A job of two teams restored a folder of three, and went on without the third's work.

**Cause.** Each team looked only into its own folder.

**Fix.** A team that writes leaves its *sign*, an empty file in the user's folder, on each disk that gets its files or marks. A job with teams looks for signs on all its machines. If it has too few ranks ever to form one of those teams, and that has a version of the same checkpoint, its restores and first saves are refused, and nothing is changed. A job without teams may still read one team's folder.

Going by the folders `team-N` would not do. Failures can form further teams from the same ranks, and the same command must still run again. Those teams leave no sign.

An independent test of daf0914f, made by a model, found two faults in the first form. It refused a job for a sign alone, whatever the checkpoint's name. And the sign was only on the team's own disks, which a smaller job usually lacks.

**Test.** The scenario of this name.

**Cost.** To resume with fewer teams, remove the others' signs. A survey lists one more folder on each disk.

**What remained.** There was no error for a team whose spares never come, for one that only failures had formed, or in a folder of an earlier release. The first cannot be refused at the restore, since the spares may come hours later. Nothing in those folders is changed. `unformed_team_is_not_restored` showed that.

An error at the job's end was weighed, and not built at first, since a farm whose other teams have redone that work made the same calls. It now says so with `teams_redo_lost_work`. So the survey goes by the folders after all, and `finish` fails if no team has taken one that has a version.
