# `end_save` after `Checkpoint::abort` returned 0

**How it showed.** A rank called `begin_save`, `abort` and `end_save`. The last returned 0, though `abort` promises that the save and all later calls fail on every rank.
**Found by** a tester of the core, from reading.

**Cause.** `abort` discards the save, and `end_save` with none under way did not look at the group.

**Fix.** The checkpoint remembers the epoch in which it gave up. Until the next, `end_save` throws the failure of its group.

**Test.** `Checkpoint.ASaveThatWasAbortedFailsOnThatRankToo`.

**Cost.** None.
