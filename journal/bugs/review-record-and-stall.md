# A review of three fixes from reviews, and of a stall

A reviewer who had not written them attacked 35e80c49, e62a46bf and a1caa975 on real processes, and found no regression of these three.

| bug | class | state |
|---|---|---|
| [helper_takes_parents_record](helper_takes_parents_record.md) | a late `join` | fixed |
| [privileged_rank_overwrites_open_file](privileged_rank_overwrites_open_file.md) | hole | fixed |

The reviewer wrote both fixes, and nobody else has attacked them.

## The stall in `Trial.EveryPromiseHoldsBetweenAllBindings`

The fix for [silent_failure_counts_as_told](silent_failure_counts_as_told.md) did not cause [that stall](review-lives-last.md) of 11.2 s, as far as can be told without its records. Rank 0 is in C++ and rank 4 in C, so it runs in neither. The plug-in's worker is rank 6.

The test's seed drops 30% of rank 4's packets for 11.0 s, and the checker counts that time as untroubled. On overloaded cores such a loss gives the same verdict at 962aafe, without any worker that uses the plug-in:

| trials on four cores | longest interval without a success |
|---|---|
| 962aafe, loss for 25 s: 3 at once, beside other tests | 1.5 to 4.5 s |
| 962aafe, loss for 40 s: 6 trials, 4 at once, beside 16 processes that spun | 33 to 40 s |
| the same without that loss: 2 trials | 1.9 and 2.8 s |
| the test's own faults: 4 trials with the fix and 4 at 962aafe, all at once | at most 4.2 and 4.6 s. All eight took 10.3 to 10.6 s to close, which breaks `P4-bounded`. |

The cause was traced later: [one lossy sender slows the others](lossy_sender_slows_the_others.md). Operations have up to 24 MiB, and others may wait behind them. Some of the stalled pairs had no loss themselves.
To see it, run `sennit chaos --network clean --calm --rate 1000 --largest 25165824 --hosts 3 --script 2:loss:3:40 --bindings cpp cpp c` on such cores.

## Also tried

| commit | trial | result |
|---|---|---|
| e62a46bf | 36 jobs in loops on four machines, with fixed ports and 1% or 10% of loss. A third had no kill, a third one and `refresh`, and a third two and `survive`. | All finished, and no message reached another job or epoch. |
| a1caa975 | A process with root's effective user was given five kinds of file as its record. | It left root's named, linked and deleted files alone, and wrote to the user's own nameless one. One that it had open showed the second bug. |
| a1caa975 | A helper ran as a job of one, before or after its parent's `join`, with and without `survive`. | The first bug. |

## Changed tests

The three commits only added tests. `fixed_port_silences_healthy_rank` passed on busy cores.
