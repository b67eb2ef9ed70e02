# A finished MPI job hangs under `strace -f`, and fails in PID namespaces

**Found by** a model that tested 70c993dd.

**How it shows.** With no fault, a job whose ranks run under `strace -f` never ends. Under `unshare --pid --fork` its status is 1 on Open MPI 5 and MPICH. Plain `mpirun` over TCP gives 0 for both.

**Cause.** By the code of 537a2d94, a rank's witness waits for the wrapper, while `strace` waits for all descendants, the witness among them. In a PID namespace the witness dies with the rank, and so never says that the rank is over.

**Fix.** A witness watches its rank's script only if no process of that lineage has adopted it or traces it. Otherwise it ends with the rank, and the rank's own word that it has finalized counts, together with the launcher's status.

**Test.** The scenario of this name. In place of `strace` it has a small wrapper that waits for all of its descendants.
