# A cut-off team of one ends the team that replaces it

**Found by** an independent test of 38b7dbca, made by a model. A team of one was cut off from the job but not from the shared folder, and was written off. A fresh machine took its place and restored. The old team flushed once more, and the first save of the new one got `invalid_argument`. With the old machine killed, the new team went on.

**Cause.** The folder passes to the successor, but the collectives of a group of one never fail, so its `save` and `flush` go on succeeding.

**Fix.** A rank that is cut off from the quorum already ends its team's epoch, long before it can be written off. A lone rank's saves, restores and flushes now ask for that, and throw `revoked` as those of a larger team do.

A rank that was paused still flushed once before it learned of its write-off, in 3 of 3 runs. So a successor also claims the folder in its restore, and not only in its first save. A rank that had paused before its own first save then took the folder back, in 3 of 5 runs, so it now yields to a claim that is newer than its restore.

**Test.** The scenario `cut_off_team_ends_its_successor`.
