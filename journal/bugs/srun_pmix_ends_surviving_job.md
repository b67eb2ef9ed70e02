# Under `srun --mpi=pmix`, one rank's crash ended a surviving job

**Found by** an independent test of c69290e7, made by a model. The spare took over, and Slurm then killed every rank.

**Cause.** Slurm cancels the step when a client of its PMIx server vanishes.

**Fix.** A surviving job reads Slurm's own variables, and never connects.

**Test.** The scenario `srun_pmix_ends_surviving_job`.

**Cost.** Its root is at a fixed port, as under plain `srun`. A program that also starts MPI is still ended.
