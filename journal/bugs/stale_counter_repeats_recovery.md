# One kill causes dozens of recoveries in a program that waits on a counter

**How it showed.** In a job that survives, each step posts two receives with a `Counter`, makes an `all_reduce`, posts two sends, and waits on the counter. `PeerFailed` leads to `recover`.
One rank is killed once. Five jobs then had 13, 3, 24, 73 and 18 recoveries. With `set_errors(0)` after each recovery there is one. The chain ends only when, by luck, every rank's operations have ended before it waits.

**Found by** a tester of the core.

**Cause.** The revocation fails the pending receives, but the program hears of the failure from the collective. So the counter keeps a failure that nobody has seen.
The next epoch's first `wait` returns it, the program recovers, and that fails its pending operations again.

**Fix.** A peer's failure from before a recovery counts as seen once the program sets the counter's value anew. `errors` still counts it. That costs nothing.
A program that never sets it must read `errors` after `recover`: its threshold may still include what has failed, and then only the failure ends its wait.

**An attempt that was undone** hid the failure once the counter was given an operation of the new epoch. [That hung a correct program](recovered_counter_hangs_wait.md).

**Rejected.** To mark it as seen in `recover`, as for counters of remote accesses. A thread that came later to wait for the old epoch's operations would hang.

**Test.** The scenario `stale_counter_repeats_recovery`.
