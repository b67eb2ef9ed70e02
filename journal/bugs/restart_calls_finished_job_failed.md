# A restart said that a finished job "must be started anew"

**Found by** a model's recorded check. A rank was killed inside `finish`, and the others finished and exited with 0.

**Cause.** The restart took members that had all exited for members that had failed. Their last words had gone with their launchers.

**Fix.** The error now says what is known: the job has finished or failed, and the members' statuses show which.

**Rejected.** The launcher must restart such a rank, since `finish` may also fail on the others, who then wait for it. The restart must not exit with 0 either, because whatever the program does after `finish` was never done.

**Test.** The scenario of this name.
