# A job hangs if a rank is paused in `join` while the others call `finish`

This came with an attempt at [finish_fails_late](finish_fails_late.md).

**How it showed.** One rank of four is paused for 9.3 s inside `join`. The others call `finish`, which fails, and then `recover`. The rank wakes, joins, and calls `finish`.
That never ends, and the others wait in `recover` "for every rank to call `recover`". All are alive, and there is no other fault. Before that attempt, or if the others' first call is `barrier`, all four finish.

**Found by** a reviewer of that change. No release had it.

**Cause.** The early halt kept members that had not promised, so a rank's first view could be a halted one that still contained it.

**Fix.** The change was undone, and [finish_fails_late](finish_fails_late.md) was fixed in another way.

**Test.** The scenario `early_halt_hangs_joining_rank`.
