# Ranks outlive a `sennit run` that is killed by its name or command line

**Found by** a tester of the operator's tools.

**How it shows.** SIGKILL goes to the launcher and to the process with the same command line, as `pkill -9 sennit` or `pkill -9 -f 'sennit run'` would send it. All ranks run on, with nobody to restart, witness or end them.
If the launcher alone is killed, they end.

**Promise.** launchers.md: "They and their children are killed even if the launcher gets SIGKILL". Strictly, the guard was killed too, but no user's page says that there is one. This is minor.

**Cause.** Only the guard ends them. It is a fork with the launcher's command line, and its name `sennit-guard` matches `sennit` too.

**Fix.** The guard's name and whole command line are now `lifeline`. `PR_SET_PDEATHSIG` was not used: ranks that die before the guard has looked would hide their children from it.

**Test.** The scenario `ranks_outlive_launcher_and_guard`.

**Cost.** None. Whoever kills the guard too, by its own name, its number or its program file, still leaves the ranks.
