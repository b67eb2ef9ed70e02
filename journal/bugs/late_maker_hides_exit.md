# A member's crash is not reported while its neighbour has yet to make the group

**How it shows.** Eight ranks make a subgroup of all, and call its barrier. Rank 7 is killed. Rank 0 computes for 20 s before it makes the group. The others' barrier fails only after those 20 s, and never if rank 0 does not come.
If rank 0 has made the group and is only late in calling, it fails within a second. Nothing in the program is wrong: `subgroup` sends nothing, so members make it at different times.
**Found by** a tester of the core.

**Promise broken.** 7 and 35; collectives.md: "One deadline covers a call. It fails within 10 s of a member's falling silent, also if others stop meanwhile or are late."

**Cause.** A watcher that saw an exit reported it to the dead rank's first neighbour, which dropped a report for a group that it did not have. It could not tell whether it had finished with that group, or had yet to make it.

**Fix.** That of [second_exit_hides_first](second_exit_hides_first.md). A rank also remembers the last 65,536 groups that it has removed, and how many calls it made in each. Of any other group it has begun no call, and says so.

**Test.** The scenario `late_maker_hides_exit`: under a second.

**Cost.** At most 1 MiB. A call could fail needlessly if a member has left after it, and another removes its group and 65,536 more, all while that call's result is on its way to a third.
