# Two crashes on one machine are not reported while a rank is late

**How it shows.** Four ranks on two machines, without `survive`, call `world().barrier()`. Rank 0 computes for 20 s first. Ranks 2 and 3, which are all of the second machine, are killed 100 ms apart.
Rank 1's barrier fails only 27 s after that, and never while rank 0 stays away. If only rank 2 is killed, it fails within a second. It showed in three runs of three.
**Found by** a tester of the core.

**Promise broken.** 7 and 35; collectives.md: "One deadline covers a call. It fails within 10 s of a member's falling silent, also if others stop meanwhile or are late." Rank 1 watches both, runs, and has seen both exits.

**Cause.** A rank that has left may have finished the call. So its watcher did not fail the group, but asked the leaver's first neighbour whether it had begun the call.
It asked nobody else, and only about the latest exit. Rank 3's neighbour was rank 2, which was dead.

**Fix.** No rank finishes a call that another has not begun, so any late member proves that no leaver has finished. A departure now also goes to the members whose message of the exchange the call
waits for, and each of them that waits too passes it on. That way always ends at a late member, if there is one. It answers, and the asker accuses the leaver as in [leaver_is_blamed](leaver_is_blamed.md).
If all have begun, nothing fails, however long the result takes. The first report leaves at once, and is repeated every second.

A notice for an unknown group is looked up in a list of up to 65,536 removed ones. With that list full, a reviewer's flood of forged notices was handled 8 to 20 times more slowly, and once stalled collectives for 4 s.

**Tests.** The scenario `second_exit_hides_first`: 1 s. `RanksThatHaveClosedAreFoundWhoeverElseIsLate` failed at seed 23, and passes 3,000 seeds. `RanksThatLeaveAfterTheirCallDoNotFailItForOthers` guards the other side.
So did 3,000 simulated jobs with loss, pauses and cuts, whose ranks left as they finished. In 1,200 some had finished while others were still held up, and no call failed.

**Cost.** A new kind of notice, `not_begun`. While a call is held up in the exchange after a member has left, each waiting rank sends a notice a second to each neighbour that it waits for.

**Rejected.** Failing the group some seconds after any exit. It would fail calls whose result is only slow to come.
