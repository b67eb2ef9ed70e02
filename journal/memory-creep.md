# Why a worker's memory creeps

**The problem.** In a 30-minute `sennit chaos` the two workers that lived throughout each grew by about 1.3 MiB, and had not
stopped. High-water marks would look so, and so would a leak.

**How we looked.** A preloaded `operator new` kept the live bytes of each calling site, and wrote them out every 30 s beside
`mallinfo2` and `/proc/self/smaps`. The run was `sennit chaos --seed 3 --faults 1470 --gap 11 --seconds 3000 --rate 5000` at
e705e03: 165 million operations, no violation. In KiB, for the long life on `udp` / the one on `direct`:

| live bytes of | 30 s | 510 s | 1,470 s | 2,940 s | bounded by |
|---|---|---|---|---|---|
| blocks for early payloads and copies | 218 / 161 | 1,337 / 432 | 1,793 / 537 | 2,036 / 579 | `early_bytes` + 2 MiB |
| pages for bytes ahead of a loss | 352 / 416 | 760 / 476 | 760 / 660 | 760 / 660 | `reorder_bytes` |
| the completion queue | 22 / 22 | 352 / 352 | 352 / 352 | 352 / 352 | the most that lay unread |
| the links' timers | 2 / 127 | 112 / 291 | 204 / 291 | 468 / 291 | 30 s of traffic; since mended |
| peer events that nobody read | 0 / 0 | 22 / 23 | 70 / 72 | 139 / 140 | 131,072 events, 5 MiB |
| the whole heap, with the worker's own | 2,111 / 4,088 | 4,223 / 4,997 | 4,856 / 5,358 | 5,460 / 5,491 | |

Program text stayed at 8 MiB. Shared memory went up and down between 0.4 and 2.9 MiB as local peers came and went, so a peak
over a third of the run also depends on luck.

**There is no leak.** No other site grew by as much as 30 KiB. The creep has three parts.

1. *High-water marks.* They are set by the worst moment so far, such as the longest pause with the fullest queue, so they rise
   in steps that grow rarer. Blocks keep a mark for each of some fifty sizes, and the sum of many marks is the slowest to settle.
2. *Unread events* are the only steady growth: 40 bytes for each session that ends, until the oldest make way. The worker never
   reads them.
3. *Stale timers* were a fault. A link whose packets had shrunk is kept for 30 s, and each time it fell idle it set a timer for
   then. The next message overtook that timer, which stayed in the heap. A link's timer is now never more than 50 ms away
   (d99895c); in `tests/reliable/delivery_test.cpp`, 10,000 messages had left 128 KiB behind, and now leave under 8.

**Left as it is.** Pools could give spare memory back after a quiet time. Their caps already bound the total, and the next burst
would have to fault the same pages in again.
