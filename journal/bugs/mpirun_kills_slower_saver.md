# `sennit mpirun` kills a rank that is saving, once a quicker one has ended

**Found by** a model that tested 70c993dd.

**How it shows.** Without ULFM, a machine is cut off and two ranks get an error from `MPI_Recv`. One finalizes at once. The other needs 10 s to save, and is killed. The status is 1. If both take 10 s, both save.

**Cause.** Since 537a2d94, `Roster::is_over` holds as soon as one rank that saw the outage is over.

**Fix.** The command waits for every rank that has been told of the outage or has finalized. The others get one peer timeout after the first of those is over, in which any that waited for the silent rank is told too.

**Limit.** A rank that has by then had no error is ended, since it may wait for ever for those that have left. A rank that exits with a failure still makes Open MPI end all others.

**Cost.** Such a job ends up to 9.5 s later.

**Test.** The scenario of this name.
