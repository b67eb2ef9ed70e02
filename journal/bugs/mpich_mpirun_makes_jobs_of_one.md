# Under MPICH's `mpirun`, every rank silently became a job of one

**Found by** an independent test of c69290e7, made by a model. It showed as the title says, with no error.

**Cause.** `join` knew `mpirun` only by PMIx's variables.

**Fix.** A process that was started as one of several never becomes a job of one. `join` refuses if an MPI launcher's variables say so and no launcher that it follows applies.

**Test.** The scenario `mpich_mpirun_makes_jobs_of_one`.

**Cost.** None.
