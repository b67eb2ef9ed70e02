# `sennit run` hangs if a rank under `timeout` reads from the terminal

**Found by** an independent test of the fixes to a86206d6, made by a model. The job stays silent until the wrapper's limit. a86206d6 does so too.

**Cause.** `timeout` makes a process group of its own and ignores SIGTTIN and SIGTTOU, so only its child stops. [The earlier fix](run_hangs_when_rank_needs_terminal.md) learns of stops from `waitid`, which reports only the launcher's own children.

**Not tried.** The launcher would have to poll the state of all descendants, and tell a stop by the terminal from one by a debugger or a user.

**Test.** The scenario of this name is an expected failure.
