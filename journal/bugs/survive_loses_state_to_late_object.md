# What happened

A loop appended a date to a list in its `State`. At the next failure every holder of the state raised `TypeError` in turn, and the training was lost.

**Cause.** Only plain data is passed on, and containers are looked through only at the start and at a recovery.

**Fix.** Once a state has been trained, a value that cannot be copied no longer keeps the rest from being copied (`_not_copied.py`). Its fingerprint travels in its place. A rank that has the very same value keeps it.
Any other gets a stand-in that says what happened when it is used, and the leader logs a warning.

**Tests.** `Torch.WhatCannotBeCopiedDoesNotCostTheTraining`, and `test_what_cannot_be_copied_after_training...` in `states.py`. **Cost.** None without such values. A replacement still gets them only with `allow_pickle`.

**Rejected.** Looking through the state at every step costs as much as it is long, and its error would end the training too. Letting each rank keep whatever it has would be silently wrong for one that is a step behind.
