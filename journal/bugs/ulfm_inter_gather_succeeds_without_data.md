# Under ULFM, `MPI_Gather` on an intercommunicator succeeded without its data

**Found by** a model that tested 70c993dd.

**How it showed.** A sender other than its group's leader was killed during the call. The root sometimes got `MPI_SUCCESS` and a wrong value.

**Cause.** We infer that in Open MPI's `coll/inter` the leader sends its buffer on although its local gather has failed.

**Fix.** Under ULFM, `sennit mpirun` leaves that component out. The cost in speed was not measured.

**Test.** The scenario of this name, which runs 15 jobs.
