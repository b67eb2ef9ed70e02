# `sennit mpirun` kills a rank that is saving, once a quicker one has ended

**Found by** a model that tested 70c993dd.

**How it shows.** Without ULFM, a machine is cut off and two ranks get an error from `MPI_Recv`. One finalizes at once. The other needs 10 s to save, and is killed. The status is 1. If both take 10 s, both save.

**Cause.** Since 537a2d94, `Roster::is_over` holds as soon as one rank that saw the outage is over.

**State.** It is open, and no fix has been tried.

**Test.** The scenario of this name is expected to fail.
