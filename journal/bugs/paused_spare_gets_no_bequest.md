# Leavers passed nothing on if the only spare was paused

**Found by** an independent test of 7244f609, made by a model.

**How it showed.** Both members got notice while the spare was paused for 4 s. They exited with 0 after about 1 s, and the machine that stayed had none of their files.

**Cause.** The rule is that a process counts as failed only after a peer timeout. A leaver left out each spare that did not answer within the membership's patience.

**Fix.** The question to a silent spare stays open, and a late answer makes it an heir. A leaver whose version no other heir has taken waits for such answers, for up to a peer timeout.

**Limits.** Once one heir has the version, nobody waits for a silent spare, so there may be fewer than `copies` + 1 copies. A spare that is silent for a whole peer timeout counts as a lost machine, and the leaver exits with 0 as it does when nobody stays.

**Cost.** Nothing tells of a spare that has left. So if a job with a folder has had spares on other machines and all get notice, its last ranks may take a peer timeout to exit, in place of about 1 s.

**Test.** The scenario of this name.
