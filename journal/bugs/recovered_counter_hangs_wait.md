# After a recovery, a wait on a counter that is never reset hangs

**How it showed.** A surviving program waits for all that it has posted, less the errors that it has read, and reads them again whenever a wait fails. It hears of a revocation from a collective, recovers, and posts again.
Its next wait never ends, every time. Before that fix that wait returned the failure, and the program finished after one recovery.

**Found by** a reviewer of the fix that caused it. No release had it.

**Cause.** The first fix of [stale_counter_repeats_recovery](stale_counter_repeats_recovery.md) hid the old failure at the next post, although the program's threshold still included the operations that had failed.

**Fix.** Only `set_value` hides it. To take a call of `value` for a new base too would hang a program that only logs it.

**Test.** The scenario `recovered_counter_hangs_wait`.
