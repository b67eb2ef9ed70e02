# A later job restores a dead team's version

An independent test of c69290e7, made by a model, found it. Team 1 died and team 2 went on. The next job gave team 1 the dead team's version.

**Cause.** Folders go by teams' numbers, which begin anew in each job.

**Fix.** None yet. [The design](../unseen-disks.md) has a plan.

**Test.** The scenario of this name, which is expected to fail.

**Cost.** None.
