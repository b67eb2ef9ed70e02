# `survive` rejected the right start if a count shared its attribute with a note of the time

**How it showed.** Before its `forward` a loop counted `state.progress["batch"]`, and noted the time in the same dictionary. After one kill the batch was counted twice, and the log warned.
So it was after two kills if that dictionary and another attribute held a function, as [survive_rejects_right_start](survive_rejects_right_start.md) had foreseen.

**Found by** a tester of `survive`.

**Cause.** [The check of a start](survive_loses_guarded_changes.md) had one digest for each attribute. Both starts missed `progress`, so the right one seemed no better.

**Fix.** Each named part of an attribute has a digest of its own: an entry of a dictionary or of a `state_dict`, or a field. The elements of a list still share one.

**Test.** The scenario `survive_check_blind_within_attribute`.

**Cost.** A recovery sends more digests.
