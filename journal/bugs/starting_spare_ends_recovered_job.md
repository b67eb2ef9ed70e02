# A spare that was still starting made `sennit run` kill a recovered job

**Found by** a model that tested the fixes of `sennit run` in ed51787c. The grace ended a running job beside a spare that had not called `join`.

**Cause.** An untouched record read as a halted job.

**Fix.** Only a process that has joined and that runs can tell how its job stands. Any other's standing is `unknown`.

**Test.** The scenario `starting_spare_ends_recovered_job`.
