# Ranks that were started through `timeout` outlived `sennit run`

**Cause.** Signals went to one process group, which `timeout`, `setsid` and shells with job control leave.

**Fix.** The launcher and its guard also look in /proc for the ranks, for processes with the launch's mark in their environment, and for all that descend from those.

**Tests.** The scenario `ranks_outlive_their_launcher`, `Signalled.TheLauncherLeavesNothingRunningThatHasLeftItsProcessGroup`.

**Cost.** A scan of /proc for each signal and at the end. A daemon that a rank has started now ends with the job, unless it also clears its environment. A wrapper that passes signals on makes its program get them twice.
