# What happened

A tester who had not written them attacked the fix of [held_barrier_misses_failure](held_barrier_misses_failure.md), also where it meets that of [forgotten_group_hangs_sender](forgotten_group_hangs_sender.md).

**Found, and fixed:** a regression, [late_failure_refuses_earlier_call](late_failure_refuses_earlier_call.md).

**Tried with that fix.**

- 330 jobs of 2 to 8 ranks queued up to 700 calls each, with one rank late. Then came a barrier, a wrong argument, a rank's exit, or `finish`. No call hung or gave a wrong result.
  Calls failed in one job, whose ranks called `finish` amid their calls and `_exit` right after the last, which is not promised to work. It did so in 20 of 40 repeats, and in none of 40 with a `flush`.
- 3,000 simulated runs of `survival` and 1,000 of `checkpoints`, and 47,000 inputs of the fuzzer `collectives` and 11,000 of `groups`, showed nothing.

**Seen, and left.** If a rank hears of a group's failure before its `split` has returned, all its calls in that group fail, also those before the one that failed. That is older, and an error, not a wrong answer.
By reading, a call that waits its turn behind 64 others now watches members too. So a member that is silent for a whole timeout fails it, where it might have been back in time.

| changed test or rule | verdict |
|---|---|
| `CheckpointLifetimes.ClosingOnOneRankLeavesTheLastVersionRestorable` | As strict. It asserts the same, and its kill is now certain. It passed 60 runs of 60 on busy cores. |
| `stalled_log_stops_recovery` | As strict. It kills the same process at the same moment. |
| Promise 7, holes | As strict for what is promised. It no longer adds a hole to an absence if data and acknowledgements can both pass it, and the peer is not out of reach then. Holes of either direction are still timed. |
| Promise 44, leavers | As strict. A leaver excuses one epoch, the one in which it went, and only a failure after its going. The rule for kills is unchanged. |

Fresh trials of `leavers` and `echoes` passed, and the judges found all 27 errors that were planted in them.
