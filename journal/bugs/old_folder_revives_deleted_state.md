# An attribute that an earlier release's loop had deleted comes back

**Found by** a model that tested the upgrade from c69290e7. The attribute had its first value again, with no error.

**Cause.** What a commit lacks and `State` has counts as [added by the later job](resume_drops_added_state.md), unless the commit lists it among its first attributes. Older commits have no such list.

**Why it stayed open at first.** No fix was possible. A program that has gained the attribute and one that had deleted it give the same folder and the same `State`. The first is the commoner, so the changelog has a step for the second.

**Fix.** The job fails until the caller names the attribute as `added` or as `deleted`.

**Test.** The scenario of this name, and `resume_drops_added_state`.
