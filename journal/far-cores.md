# Cores that are far apart

**The problem.** On a dense AMD machine, most pairs of ranks are on different dies. A timeline at 3 x 8 showed a rank taking 50 to 90 µs over 64 KB that it handed on through shared memory.
An ordinary store must take its line back from the last reader, and where all ranks send at once nobody is idle enough to [do that ahead of time](shm-large-payloads.md#the-dip-at-32-kb-and-exchanges).
A non-temporal store does not wait. It had been tried before, and had lost, between two bare processes.

## Options

These are gains in per cent over ordinary stores, by [switches within a run](clean-network.md#method), with their standard errors. An exchange is a send to every rank through Open MPI, with fresh data that is checked.
The AMD machines (Zen 3) ran nothing else, but their hosts were busy. The columns are from different ones. The trials are in d79624b3 and c359e729.

| AMD | always non-temporal | timed, and counted twice | **timed, and counted a quarter more** |
|---|---|---|---|
| exchange of 4 KB, 1 x 2 | -19.5 ± 3.0; on another machine +23.9 ± 2.3 | +20.0 ± 2.3 | -1.1 ± 2.2 |
| exchange of 64 KB, 1 x 2 | +56.8 ± 5.6 | | +22.7 ± 4.0 |
| exchange of 4 KB, 1 x 24 | +29.3 ± 2.1 | +24.8 ± 1.6 | +22.8 ± 1.4 |
| exchange of 64 KB, 1 x 24 | +12.0 ± 2.6 | | +10.4 ± 1.3 |
| night, 1 x 8 | +25.2 ± 1.8 | +23.6 ± 1.8 | +14.9 ± 1.3 |
| night, 4 x 2 | +1.2 ± 0.8 | | +0.7 ± 0.7 |
| night, 3 x 8 | +4.5 ± 1.8 | -1.5 ± 2.4 | +2.1 ± 1.7 |
| night, 2 x 14 | +6.9 ± 1.9 | +5.0 ± 2.8 | +5.5 ± 1.7 |
| stencil, 2 x 12 | +4.4 ± 0.9 | +0.7 ± 1.2 | +4.8 ± 0.7 |

| a very busy Intel machine, whose cores share a cache | always | counted twice | **a quarter more** |
|---|---|---|---|
| exchange of 4 KB, 1 x 2; 1 x 3 (± 0.7) | -1.9; -4.6 | -1.5; -1.1 | -2.4; -0.7 |
| 16 KB, 1 x 3 (± 2.6) | -15.3 | -4.4 | -0.8 |
| 64 KB, 1 x 2 (± 1.2) | -18.3 | -2.1 | -0.8 |
| 128 KB, 1 x 3 (± 2.3) | -15.0 | +2.2 | -1.0 |

So no fixed choice is right, not even for one processor: two ranks may or may not share a die, and virtual cores move. **Each session's sender times both kinds of store**, by the class that already chose between one copy and two.
It cannot time what the reader loses by fetching from memory, and the quarter stands for that. Where ordinary stores win, the trials cost about 1%.

## What did not help

| | gain in per cent |
|---|---|
| The reader prefetches a whole payload | -7 to +3 |
| An idle sender takes eight times as many lines back in each poll | -2 to +2 |
| Non-temporal stores into the inboxes of bundles | +5.5 ± 1.7 for sends of 8 KB to all, -4.1 ± 2.4 at 64 B, and nothing for halos |
| Prefetching a whole letter, by its carrier or by its reader | -2 to +3 |

**The wrong guess** was that the inboxes, where the timeline showed the cost, would gain most.
