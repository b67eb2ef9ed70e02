# Teams missed their versions when the machines came back in another order

An independent test of c69290e7, made by a model, found it. Teams got nothing, or an older version, although the job had every disk.

**Cause.** A team surveyed only its own members' disks.

**Fix.** It [borrows the others](../unseen-disks.md).

**Test.** The scenario of this name, and `chained_jobs`.

**Cost.** Each team's first restore and first save ask every other machine, and wait for one that is silent or whose disk stalls.
