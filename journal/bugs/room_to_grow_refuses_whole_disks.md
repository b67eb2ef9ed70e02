# A job with room to grow was refused a version, on all the disks that it ever had

**Found by** an independent test of 897ed339, made by a model. A job of two machines, whose spares never came, lost a rank and finished on the other. Each later run of the command was told that the version may not be the latest.

**Cause.** [That fix](late_spare_gives_older_version.md) took a stale disk beside a single current one for a sign that the work had moved on to the spares.

**Fix.** There is no such doubt if the current machines have a rank for every part, so that no absent machine need have written the version.

**What remained.** If one did, the disks have the same bytes whether or not the job went on without them. [A quorum and the user's word](../rolls.md) have since replaced that guess. `absent_spares_give_older_version` and `absent_spares_refuse_latest_version` are those twins, without the word and with it.

**Test.** The scenario of this name.
