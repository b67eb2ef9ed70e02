# Another team's silent rank held a first restore or save up for 17 s

**Found by** an independent test of 897ed339, made by a model.

**Cause.** The question to that rank's disk failed just before the job wrote the rank off. It was asked again, and took a second peer timeout.

**Fix.** A question to a member ends once the job has lost that member. The wait until then remains, since its disk may have the latest version.

**What remains.** An epoch's first flush still took 9, 9 and 12 s on a loaded machine, where c69290e7 did not wait.

**Tests.** The scenario of this name times a flush, and the news of a teammate's crash during it. `silent_team_holds_up_first_restore` times a restore, and `first_flush_waits_for_silent_team` is the expected failure.
