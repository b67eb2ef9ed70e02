# A rank that is early for a call hears nothing of a death while the others compute

**How it shows.** In a job of 16 without `survive`, rank 1 enters a barrier while the others compute for 20 s. Rank 6 is killed. Rank 1's barrier fails only when the others come.
If rank 5 is killed, which rank 1 happens to watch, it fails at once.
**Found by** a tester of the core.

**Promise broken.** 7 and 35; collectives.md: "It fails within 10 s of a member's falling silent, also if others stop meanwhile or are late. ... eight more watch each one ..., and one of them must still be running."
Here all of rank 6's watchers are running.

**Cause.** Only a rank that is inside the call watches (`Watchdog::watch_more_members`, src/job/collectives/watchdog.cpp), and only eight members. So in a group of over nine, a member whose neighbours and watchers are all late is watched by nobody.

**Not fixed,** and no fix was tried. The error is late, and comes once a neighbour or watcher of the dead rank makes the call. A waiting rank could watch all members, but that costs a session to each.
Late ranks could watch for it, but one that has yet to make the group does not know its members.

**Test.** The scenario `late_watchers_miss_death`, an expected failure.
