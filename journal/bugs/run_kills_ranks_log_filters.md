# `sennit run` cut a successful job's logs short

**Found by** an independent test of c69290e7, made by a model. It showed as the title says.

**Cause.** It killed the process group as soon as the last rank had exited.

**Fix.** What the ranks leave behind gets the same 2 s as an interrupted rank, and the launcher says so if it then kills anything.

**Test.** The scenario `run_kills_ranks_log_filters`.

**Cost.** A job that leaves a daemon behind ends 2 s later.
