# A rank that is early for a call hears nothing of a death while the others compute

**How it shows.** In a job of 16 without `survive`, rank 1 enters a barrier while the others compute for 20 s. Rank 6 is killed. Rank 1's barrier fails only when the others come.
If rank 5 is killed, which rank 1 happens to watch, it fails at once.
**Found by** a tester of the core.

**Promise broken.** 7 and 35; collectives.md: "It fails within 10 s of a member's falling silent, also if others stop meanwhile or are late. ... eight more watch each one ..., and one of them must still be running."
Here all of rank 6's watchers are running.

**Cause.** Only a rank that is inside the call watches (`Watchdog::watch_more_members`, src/job/collectives/watchdog.cpp), and only eight members. So in a group of over nine, a member whose neighbours and watchers are all late is watched by nobody.

**Fix.** A rank that begins to watch tells its neighbours in the tree, and the next member. One that is late for the call passes that on, and watches as if it had made the call.
One that has yet to make the group says so, and the nearest member before it watches in its place. Watching all members from every waiting rank was not built, since it costs a session to each.

**Cost.** About three small messages for each rank, in a call that has waited for 0.4 s. If nobody else has made the group, the one early rank does watch all members.

**Test.** The scenario `late_watchers_miss_death`, and `members_without_group_miss_death`.
