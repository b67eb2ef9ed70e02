# A spare that missed `finish` failed

**Found by** an independent test of c69290e7, made by a model. Its launcher exited with 1, and said that the job must be started anew.

**Cause.** It took members that had all gone for members that had crashed.

**Fix.** A spare that was never a member fails only if last words show that the members exited without finishing. Otherwise it logs a line and exits with 0.

**Test.** The scenario `paused_spare_fails_finished_job`.

**Cost.** If the members are killed together with their launchers, only those launchers' statuses show it.
