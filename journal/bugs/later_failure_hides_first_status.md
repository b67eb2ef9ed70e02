# A later failure replaced the first as the status of `sennit run`

**Found by** a model that tested the fixes of `sennit run` in ed51787c. A rank was killed, another that had left the job in good order returned 1 later, and the status was 1.

**Cause.** Any rank that had left counted as the cause of any later failure.

**Fix.** Only a rank that exits or aborts can have done so because of another.

**Test.** The scenario `later_failure_hides_first_status`.
