# A spare that came after the first write was never told of a version

**Found by** an independent test of 897ed339, made by a model. A job that began on that spare's machine restored its older version.

**Cause.** The lenders were told only at an epoch's first write, whoever was there.

**Fix.** Each write tells those that no earlier one has reached. While a job has room for spares, that costs a write one round trip to the first member.

**Test.** The scenario of this name.

**A cost of the marks,** which the same test found: `verify` fails on one team's own disk for the other teams' marks, and a spare's mark outranks a backup that is put back on the members' disks alone. A restore sees the same, and ignoring a bare mark would hide the loss of all members' disks. So the guide now says to verify the disks together, and to clear all machines before going back.
