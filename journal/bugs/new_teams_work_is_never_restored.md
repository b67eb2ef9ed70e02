# A later job restored a dead team's version

An independent test of c69290e7, made by a model, found it. Team 1 died and team 2 went on. The next job gave team 1 the dead team's version.

**Cause.** Folders went by teams' numbers, which begin anew in each job.

**Fix.** They go by a *berth*, which passes from a dead team to a new one with a restarted rank. See [the design](../unseen-disks.md#berths).

**Test.** The scenario of this name.

**Cost.** The new team's first restore gives its predecessor's durable version, where it gave nothing.
