# A restart that was turned away made the script's next two jobs mix

**How it showed.** Two machines ran a loop of jobs with one command line. A rank of the first was killed in `join`, and the second job's server turned its restart away. But then the second job failed at the root, and its other rank began the third
with the second's input. Both launchers exited 0. **Found by** a reviewer of [the fix that turns it away](restart_before_start_founds_next_job.md).

**Cause.** Without `survive`, the restart's launcher reported the rank's end, and the second job took that for its own. It gave up 11 s later, of which the launcher itself stays for 6.
With `survive`, the restart knew no member whose exit it could learn of. It waited for `join`'s whole timeout, and the root, which had begun earlier, gave up first.

**Fix.** The report of an end carries the number under which the launch was admitted, and the server judges it as it does a restart. With `survive`, a restart that knows no job gives up once it has been turned away for the peer timeout.

**Tests.** The scenario `refused_restart_mixes_later_jobs`, `RegistryTest.TheEndOfARankThatWasAdmitted*`.

**Cost.** If the root's machine has been launched again while the job runs on, and no member reaches it or the restart for that long, one restart is used up. If it was the last, the job waits for a replacement.
A machine that is later than `join`'s timeout [still mixes](mixed_commands_join_another_job.md).
