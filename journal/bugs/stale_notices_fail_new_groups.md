# After 65,536 aborts of groups that a rank had finished with, every new group fails

**How it shows.** Two ranks use short-lived groups. Rank 1 destroys each at once; rank 0 aborts them later, as it cleans up. After about 71,000 groups, in a few seconds and with no fault, every group that rank 1 makes fails with
"rank 1 was out of reach while very many of its groups failed". That lasts for the rest of the epoch. Without the aborts all 80,000 work.
**Found by** a tester of the core.

**Promise broken.** 38: other groups are untouched by a failed one. collectives.md excepts only a rank that stays out of reach. Minor: it takes very many aborts.

**Cause.** A notice for a group that this rank had removed was taken for one that it had yet to make. Such failures are kept, and after 65,536 every new group fails ([notices_grow_without_bound](notices_grow_without_bound.md)).

**Fix.** A rank remembers the last 65,536 groups that it has removed, and keeps no early failure for those.

**Test.** The scenario `stale_notices_fail_new_groups`.

**Cost.** See [late_maker_hides_exit](late_maker_hides_exit.md).

**Left.** A notice still counts if it comes more than 65,536 groups after its own was removed, or is for a group that this rank never makes. The memory must have a bound.
