# `resize` flushes some parts only to the disks of machines that leave

**Found by** an independent test of 38b7dbca, made by a model. Four machines with their own disks saved, and then `should_resize` found two with notice. The other two restored, were told that the version was durable, and finished. A later job on those two got `data_lost`. With the save after `should_resize`, it restored.

**Cause.** `secure_checkpoints` flushes the copies where they lie, and hands them on only in memory. `resume_write` then writes nothing, since the version counts as durable.

**Fix.** `resize` notes the last write if its version was not placed to outlive the leavers. Each later restore from memory writes the version anew, on the disks that the job then has, until a write has ended.

**Test.** The scenario `resize_flushes_to_leavers_disks`.

**Cost.** Such a departure takes one more write in the background.

**What remains.** `durable` still gives the version while that write is under way. None is made if the checkpoint is not restored after the departure, or if the job has only restored an earlier job's version. A write that a disk refuses is reported by `durable`, and is not repeated. These are known only from reading the code.
