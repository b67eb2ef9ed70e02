# What happened

A checkpoint was saved and not destroyed, and every rank was replaced without restoring it. From then on `restore` throws `data_lost` for each checkpoint that the present ranks have not saved, new ones too.
The job can go on: a save into any checkpoint works, and that one is then restored and protected as usual.

**Cause.** Checkpoints have no names. The job [knows that one is missing](unused_checkpoint_lost_without_founders.md), but not which.

**Why it cannot be told.** The replacements make X, are told `data_lost`, and save into X or destroy it. Then they make Y, and restore it. Either X was the lost one and Y is new, or X was new and Y is the lost one:
a result from an early phase, which is needed only at the end. The calls are the same, and neither checkpoint has left anything but the knowledge that one is missed. Nor does the order of making them help, since a replacement skips the phases that are over.

**Rejected.** Forgetting that one is missed once a loss has been reported is right in the first history, and in the second returns false for data that was saved. That is [the worse error](lost_checkpoint_taken_for_new.md).

**Fixed** by giving checkpoints names. The job knows the hashes of the names that it has saved, and tells them to each replacement as it joins. A checkpoint without a version is lost only if its name is among them.
Two that are in use under one name are refused.

**Tests.** The scenarios of `tests/job/checkpoint/scenarios/names_test.cpp`, one of which has this page's name.
