# `resize` flushes some parts only to the disks of machines that leave

**Found by** an independent test of 38b7dbca, made by a model. Four machines with their own disks saved, and then `should_resize` found two with notice. The other two restored, were told that the version was durable, and finished. A later job on those two got `data_lost`. With the save after `should_resize`, it restored.

**Cause.** `secure_checkpoints` flushes the copies where they lie, and hands them on only in memory. `resume_write` then writes nothing, since the version counts as durable.

**Fix.** There is none yet.

**Test.** The scenario `resize_flushes_to_leavers_disks`, which is expected to fail.
