# Another team's death hides a failed `finish`

**Found by** an independent test of 38b7dbca, made by a model. A receive on the wide endpoint failed because another team had died. Later the rank's team mate died in its last computation. `~Job` could not finish, logged nothing, and the rank exited with 0. Without that receive it exited with 1.

**Cause.** A failure that any endpoint of the domain reports sets `knows_of_failure`, and only a new epoch of the rank's own team clears it. The destructor then takes the program for aware.

**Fix.** Only a failure within the rank's own team makes the program aware. The wide endpoint marks the failures that it gives to requests and counters, and those do not count. Its queue never did.

**Test.** The scenario `other_teams_death_hides_failed_finish`.

**Later.** That mark missed the program's own endpoints, and peers that it had added to the job's. Now a failure counts only if the address vector lists its peer as a rank. `outsiders_death_hides_failed_finish` tries both, by request, counter and queue.
