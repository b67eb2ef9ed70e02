# Small collectives within one machine

A barrier of 8 ranks took four times as long as Open MPI's. The first rank received seven messages and then sent seven, each through
matching, a queue and a coroutine. In a profile the largest function that was not waiting had 6%.

## Options

| | |
|---|---|
| A better tree, such as dissemination | Three rounds of about a microsecond each would still lose. Not built. |
| A counter in shared memory, with a futex | It needs its own ways to sleep, to time out, to hear of failures and to serve requests. Not built. |
| **Slots in shared memory for 50 µs, and then the tree exchange** | Chosen. All that is hard stays where it was. |

## Agreeing on the way

The tree exchange needs every rank, so it must never happen that one leaves by the slots while another falls back. A compare-and-swap
in every call would settle that, but all ranks would fight for its cache line. So only a rank that runs out of patience writes: it marks
the call as doubted, looks at the slots once more, and proposes what it saw. A rank that has seen all slots filled, and after that no doubt,
may leave, since any later doubter will see them filled too. If it finds a doubt, it proposes that they have met. The first proposal wins.

A rank that stays away, because it made a request or could not attach the memory, needs to tell nobody. The others just fall back.
After each miss a rank tries half as many calls, down to one in 256, so ranks that share cores lose 0.2 µs a call. The 50 µs, the
512 bytes and the 32 calls before a group gets slots are guesses that were not swept. Rank 0 draws the memory's name, since one derived from
the group could meet the slots of an earlier group with the same label.

## Figures

`collectives-race --sizes 8,512`, pinned, on 32 AMD cores, in µs. Old and new took turns, three times each, and Open MPI 4.1 ran after each;
its column is from beside the new. The host was overloaded, which shows at 24 ranks.

| ranks | | before | after | Open MPI |
|---|---|---|---|---|
| 8 | barrier | 8.7, 7.4, 8.9 | 1.16, 1.27, 1.00 | 1.85, 1.77, 1.42 |
| | all-reduce of 8 B | 10.2, 7.7, 8.7 | 1.57, 1.50, 1.43 | 2.11, 2.03, 1.76 |
| | all-reduce of 512 B | 12.4, 8.7, 10.9 | 4.8, 6.1, 4.8 | 5.1, 5.2, 4.5 |
| | broadcast of 8 B | 9.4, 7.1, 6.5 | 1.10, 1.26, 1.03 | 0.96, 0.85, 0.82 |
| | broadcast of 512 B | 11.0, 7.9, 9.0 | 3.9, 4.5, 4.2 | 1.5, 1.3, 1.4 |
| 24 | barrier | 1108, 51, 123 | 2.6, 2.2, 2.4 | 6.4, 2298, 4.4 |
| | all-reduce of 8 B | 101, 33, 36 | 3.3, 13.3, 3.4 | 6.0, 67, 4.4 |
| | all-reduce of 512 B | 37, 30, 93 | 11.9, 44, 10.2 | 11.8, 77, 9.7 |
| | broadcast of 8 B | 78, 31, 288 | 2.8, 7.5, 2.4 | 1.6, 2.3, 1.4 |
| | broadcast of 512 B | 94, 34, 195 | 7.7, 10.6, 6.4 | 3.4, 6.4, 2.8 |

"After" includes [the small rings](shm-memory.md), which these calls do not use. A broadcast stays behind, since it checks that all
ranks agree, where Open MPI lets one overlap the next.

## What is left

Groups that span machines do not use slots for their local stage. Nor do requests, custom operations, or `Job::barrier`. [MPI's collectives](mpi-collectives.md) came later.
A call to which a rank comes more than 50 µs late takes as long as before, counted from that rank's arrival.
