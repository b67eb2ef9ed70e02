# A damaged record of ancestors counted as none

**Found by** an independent test of 28b7f5ce, made by a model. One byte of a version's only record was changed. `verify` said nothing, and a job removed another branch's durable version.

**Cause.** A damaged record was taken for the missing one of an earlier format, which is judged by names.

**Fix.** It now covers nothing. If the disks also hold an earlier job's version, the restore gives `data_lost`, and no save replaces either. Otherwise the job goes on. `verify` names each damaged record.

**Test.** The scenario of this name.
