# `resize` flushes some parts only to the disks of machines that leave

**Found by** an independent test of 38b7dbca, made by a model. Four machines with their own disks saved, and then `should_resize` found two with notice. The other two restored, were told that the version was durable, and finished. A later job on those two got `data_lost`. With the save after `should_resize`, it restored.

**Cause.** `secure_checkpoints` flushes the copies where they lie, and hands them on only in memory. `resume_write` then writes nothing, since the version counts as durable.

**Fix.** Nobody leaves with a copy that the job still needs, on disk either. After its flush, `resize` runs a restore from memory, whose plan now gives every part its full protection among the ranks that stay. Those then add the files that their disks lack.

**An attempt before it** had the next restore write the version anew. That missed checkpoints that are not restored again, and an earlier job's version. It is deleted.

**Test.** The scenario `resize_flushes_to_leavers_disks`.

**Cost.** Such a `resize` reads each rank's files once, and on own disks writes the missing ones.
