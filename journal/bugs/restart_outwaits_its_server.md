# What happened

Every rank of a job had died, and the first machine's launcher had exited. A rank that `sennit run --restart` had started on another machine waited for `join`'s timeout.

**Cause.** It gave a dead job up only when a server referred it there. Without a server it waited as for a root that is late, although its record shows that the root has been there.

**Fix.** With `survive`, a process also gives up a job whose members have all exited if the server fails to answer, or is another job's. Without it, a restart fails when the server is another job's, or has shown for a peer timeout
that it has exited. Silence is still no proof, so a restart outwaits a partition.

**Test.** `DeathOfEveryRank.EndsTheJoiningOfARestartThatFindsNoServer`.

**Cost.** Such a restart no longer waits two minutes for the first machine to launch the job anew. Without `survive` it also fails if a firewall rejects its packets for two peer timeouts.
A process that is started by hand has no record. If it meets nobody, it knows no more than a first start does, and waits as that would.
