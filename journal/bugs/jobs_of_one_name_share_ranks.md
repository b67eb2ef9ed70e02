# Two jobs of one name at one root can share ranks

**Found by** the author of [the jobs' names](../job-names.md). The first job's rank 1 fails before it joins, and the second job's rank 1 meets the first job's rank 0.

**Why no fix is possible.** The failed process has run no code of ours, and its launcher tells nobody. So rank 0 sees one process, with the right name, key, size and rank. A correct job whose rank 1 is late or is tried again gives both processes the same inputs, and must start.
Commands and environments may differ within one job and be equal between two. Comparing them, and counting launches, [were built, and refused correct jobs](../job-names.md#options).

The name is how the user gives the missing fact, and a job without one is refused.

**Test.** This is [a limit](../limits.md), and the scenario of this name tests what is safe.
