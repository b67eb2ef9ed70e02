# A rank that was killed in `join` was restarted into the script's next job

**How it showed.** Two machines ran a loop of jobs with one command line and `--restart`. A rank was killed while it waited in `join`. The job started with its address and failed, and the first machine went on.
The restart, which took 4 s to load, then began the next job with the old job's input, and both launchers exited 0. **Found by** a reviewer of [the fix before](restart_founds_next_job.md).

**Cause.** That fix goes by the job that the rank's record names. A rank that has been admitted, and has not yet got the table, has no record.

**Fix.** A machine's count of launches, which takes the root's number at admission, also notes that it was admitted. A restart gives that number, and a server turns it away if a job has started there since.
Without `survive` its `join` then fails at once, so that its machine is in time for the next job. A root that is launched again without having started a job still admits it.

**Rejected.** Comparing the counts of all restarts would turn away those of a machine whose count has nothing to do with the root's.

**Test.** The scenario `restart_before_start_founds_next_job`.

**Cost.** The file of the count has 8 bytes more. A rank that is killed in the round trip between its arrival and the answer is not covered, nor is a machine that cannot write to /tmp, or a restart by hand:
those are [open](mixed_commands_join_another_job.md). If the job has started and only the root is launched again, the restart no longer begins it anew. Turning it away could also [mix the next two jobs](refused_restart_mixes_later_jobs.md).
