# One kill causes many recoveries if a step counts from `Counter::value`

**How it shows.** The ring of stale_counter_repeats_recovery, with `base = done.value()` and `done.wait(base + 4)` in place of `set_value(0)`. One kill gave 12, 200, 9, 65 and 200 recoveries; it gives up at 200.
It is not new.

**Found by** a reviewer of the fix for [counters that are set anew](stale_counter_repeats_recovery.md), of which this is the rest.

**Cause.** The counter keeps the old epoch's failure for its next wait, and only `set_value`, `set_errors` or `errors` marks that as seen.

**An attempt that was undone** hid the failure at the next post. That mended this program, and [hung another](recovered_counter_hangs_wait.md), whose threshold still includes what has failed. If that one logs `value`, the two make the same calls.

**Fix.** [The old failure ends only a wait that counts on it](../plain-recovery.md). The test is the scenario `counter_with_base_repeats_recovery`.
