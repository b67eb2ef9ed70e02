# `--grace` ended a job that a spare had repaired

**Found by** a review of the known issues, made by a model. It showed as the title says.

**Cause.** The launcher knew nothing of recoveries.

**Fix.** A rank of a job with spares or teams notes in its record whether the job runs. The grace counts only while it does not. Implying `--keep-going` was rejected, since a job that has used its spares up would then wait for ever.

**Test.** The scenario `grace_ends_recovered_job`.

**Cost.** After a failure, the launcher reads the records ten times a second.
