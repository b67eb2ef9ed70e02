# A restarted rank of one job became a founder of the script's next

**How it showed.** Two machines ran a loop of jobs with one command line and `--restart`. A rank crashed late, when the first machine had already gone on. Its restart, with the old job's input, started the next job with that machine, and both launchers exited 0.
**Found by** a tester of what operators use.

**Cause.** A server that had no job yet admitted a process from another job, as long as the commands were the same.

**Fix.** A process whose record names a job is admitted only by that job's server.

**Test.** The scenario `restart_founds_next_job`, with and without `survive`.

**Cost.** If a job has died whole and only the root's launcher is run again, the other machines' restarts no longer begin it anew. That cannot be told from the case above. Run their launchers again too.
