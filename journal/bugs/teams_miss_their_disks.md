# Teams miss their versions when the machines come back in another order

An independent test of c69290e7, made by a model, found it. Teams got nothing, or an older version, although the job had every disk.

**Cause.** A team surveys only its own members' disks.

**Fix.** None yet. [The design](../unseen-disks.md) has a plan.

**Test.** The scenario of this name, which is expected to fail.

**Cost.** None.
