# A spare that came after the first write was never told of a version

**Found by** an independent test of 897ed339, made by a model. A job that began on that spare's machine restored its older version.

**Cause.** The lenders were told only at an epoch's first write, whoever was there.

**Fix.** Each write tells those that no earlier one has reached. While a job has room for spares, that costs a write one round trip to the first member.

**Test.** The scenario of this name.

The marks have [a cost for backups](marks_break_backups.md).
