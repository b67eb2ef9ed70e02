# A team whose folder was missing began afresh beside its sign

**Found by** an independent test of a86206d6, made by a model. A backup lacked `team-1`. `verify` said so, but a job gave that team "nothing saved".

**Cause.** A survey looked only at the signs of teams beyond the job's own.

**Fix.** A team's folder is made before its sign. So a team that finds no version, and on any disk its sign without a folder of any of its checkpoints, gets `data_lost`. A sign does not say which checkpoints the team had, so the loss of only one of several is not noticed.

**Test.** The scenario of this name.
