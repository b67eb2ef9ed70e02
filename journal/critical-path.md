# A step is work, not waiting

**The problem.** With [one data path](one-data-path.md), the night on `clean` had 1.10 of tuned TCP's speed and the all-to-all 0.63. We expected round trips that an empty network does not need: grants, clear-to-sends and lone ACKs.
**They are not there.** The rank that ends a step is busy for about four fifths of it, and in the night it makes no more sends than TCP does.
Of some twenty changes, only another core's help gained more than the noise.

## Method

A preloaded library times every system call, and the night marks its steps, posts and waits. Tracing slows all contenders. Each trace is one run.
For the trials, all ranks throw the same switches every ten steps of one run. The tools and switches are in [one patch](patches/step-switches-1.patch), which applies to 1cea7075, and [a second](patches/step-switches-2.patch), which names its base.
All builds had LTO and default settings. "Zen 3" is a virtual machine of 32 cores that ran nothing else, though its host was shared. "Zen 5" is eight cores of a very busy one.

## Where the time goes

These are µs of 1cea7075 in the quicker nine tenths of the steps, for the rank that was last to join the all-reduce. Counts are in brackets. "Small" is under 1,500 bytes.
TCP is Open MPI over TCP for the night, and over UCX for the others. Both have shared memory. The trace cannot see that Open MPI over TCP is idle, so that time is in "other".

| | night, 3 x 8, Zen 3 | TCP | night, 4 x 2, Zen 5 | TCP | all-to-all, 4 x 2, Zen 5 | TCP | `phases`, 4 x 2, Zen 5 | TCP |
|---|---|---|---|---|---|---|---|---|
| the program: computing, filling and checking | 389 | 282 | 210 | 214 | 243 | 257 | 942 | 943 |
| before large sends: sealing | 233 | 20 | 147 | 13 | 183 | 5 | 29 | 1 |
| the kernel, large sends | 328 (18) | 465 (17) | 240 (16) | 378 (20) | 291 (21) | 471 (9) | 68 (6) | 95 (4) |
| the kernel, small sends | 370 (19) | 229 (19) | 113 (8) | 223 (20) | 81 (6) | 0 | 116 (10) | 43 (3) |
| the kernel, receives | 234 (38) | 314 (28) | 121 (26) | 204 (24) | 145 (29) | 159 (9) | 52 (16) | 84 (7) |
| after large receives: opening and placing | 193 | 207 | 108 | 82 | 163 | 54 | 32 | 13 |
| other work of the library, with shared memory's copies | 636 | 1,360 | 167 | 491 | 103 | 47 | 92 | 38 |
| idle, before the all-reduce | 336 | | 146 | | 227 | 30 | 307 | 174 |
| the all-reduce | 141 | 83 | 85 | 78 | 68 | 64 | 55 | 64 |
| **the median step** | **2,650** | **2,984** | **1,294** | **1,673** | **1,555** | **1,111** | **1,708** | **1,445** |
| the 99th percentile | 10,298 | 10,155 | 3,735 | 5,378 | 4,566 | 2,312 | 2,278 | 2,543 |

- **Round trips.** No timeline that we read showed a wait for a grant. The all-to-all at 4 x 1 has 0.2 grants for a rank and step, and a clear-to-send returns while the first 256 KB are still leaving.
  The one round trip that TCP lacks is P1's delivery ACK. In the all-to-all the last rank idles because it is waiting for the heaviest sender, which itself idles for only 47 µs.
- **Wake-ups.** No rank sleeps. The progress thread has one to three events in a step, where TCP's threads have next to none.
- **Passes that find nothing** take about a microsecond each, and a rank with work makes few. The busiest one spends 2 to 3% of its step in them, or 9% in `phases`.
- **The slowest steps** of the night are its gathers, which are about a quarter of its time on dense machines. At 2 x 14 the root's 8 ms were 3.9 of other work, mostly copies from shared memory, 1.9 of opening, 1.2 in the kernel's receives and 1.3 of checking.
  Open MPI's root took as long. The other slow steps that we looked at seem to have lost a core.

## The roofline

On the Zen 5 a send costs the kernel 9 µs before its first byte, since the lab's switch runs in it. A full burst costs the sender 8 µs of sealing and 13 of kernel, and the receiver 5 and 8.
TCP takes 16 and 9 for as many bytes, and can write several bursts in one call, which UDP cannot. **At those costs, bulk on one core has at most 25/34 = 0.74 of TCP's speed.** To draw level, both of our passes would have to run as they do in the cache.
The all-to-all's median step had 0.71. One `sendmmsg` already serves all the peers of a slice, and three small sends in it take 26 to 33 µs, so it saves next to nothing.

A rank of the night at 4 x 2 needs its own 210 µs, 620 for 16 bursts each way, and 40 for four small sends. So with every wait and all other work gone, a step would take 870 µs, which is 1.5 times as fast.

**Dense machines gain little from shared memory,** because that too makes two copies, and between dies. The gather's root took in 6.5 MB that way in up to 3.9 ms, which is no quicker than it took 7 MB from the network.
Meanwhile each rank has a dozen remote peers with small messages, and each of those needs a delivery ACK that has no data to ride on. So the sends that coalescing saves are spent again: 19 small ones, as for TCP.

**The MPI solver** had 0.87 of UCX's speed on the Zen 5, and 0.76 on the Zen 3. Of its eight sends in an iteration, two are delivery ACKs of halos, which Open MPI before 4.1.6 does not inject. And a small message
takes about 3 µs between the kernel and the program, against UCX's one, in a flat profile.
With Open MPI 5, which injects the halos, it had 1.01 on the Zen 5, in three runs of which one of UCX's failed.
The stencil had 0.87 and 0.96. A rank that is ahead waits there until its neighbours have stopped computing and acknowledge.

## What gained

**Another core.** [A trial](patches/outbox.patch) let one worker seal and send, in order for each peer. [Lanes](lanes.md) now do this, so it was not kept. These are speeds at 4 x 1 on the Zen 5, from one run each.
Each later row changes one thing in the first.

| | night | all-to-all | `phases` | `wire` | `lossy` |
|---|---|---|---|---|---|
| one worker, which stays awake for 1 ms after a job | 1.15 | 1.15 | 0.95 | 1.15 | 1.25 |
| order is kept for each address, and not each machine | 1.19 | 1.17 | 0.99 | 1.22 | 1.35 |
| four bursts may wait for a peer, and not two | 1.21 | 1.14 | 1.00 | 1.24 | 1.39 |
| the caller makes the small sends itself | 1.15 | 1.06 | 0.97 | 1.19 | 1.32 |
| the caller does not help when it is idle | 1.15 | 1.10 | 0.98 | 1.12 | 1.11 |
| posts are held only up to 60 KB | 1.18 | 1.20 | 0.99 | 1.19 | 1.42 |

At 4 x 1 the second row changes nothing, so its distance from the first shows that the errors are up to 8%.

## What did not

These are gains in per cent on the Zen 3. The first five rows are of 1cea7075, with errors of about 2 at 4 x 2. The dense runs met a busy host, and have errors of 5 or more.
The others have lanes for many peers, and errors of 0.5 to 1.7. Their host took up to a fifth of the cores away.

| | night, 4 x 2 | 3 x 8 | 2 x 14 | all-to-all | `phases` |
|---|---|---|---|---|---|
| Bundles do not rest during bulk | 0 | +2 | +9 | +2 | -1 |
| Only messages are bundled during bulk | +1 | -3 | +2 | +3 | +1 |
| A caller that leaves always holds its ACKs | +4 | -2 | +8 | +2 | -22 |
| ACKs are held while more than four receives are pending | +2 | +2 | 0 | -1 | -3 |
| A post reads arrivals before a long absence, so that ACKs ride on it | +1 | -2 | 0 | +2 | -1 |
| Only delivery ACKs are bundled during bulk | -3.0 | +0.4 | | +0.1 | -0.2 |
| Reading goes on after a lone arrival while bulk waits | -2.4 | +1.2 | | -0.9 | +0.1 |
| 1 MB is read before any is answered, and not 128 KB | -1.6 | -0.9 | | -1.6 | +0.9 |
| Posts are held only up to 60 KB while a worker is free | -1.0 | -1.5 | | -0.8 | -0.2 |
| Copies from shared memory prefetch their destination | -1.5 | -0.4 | 0 | -1.1 | -0.5 |
| They prefetch their source | +1.9 | +0.4 | -2 | +1.0 | +0.1 |
| ACKs are held for absences four times as long | -1.1 | +2.6 | | +0.5 | -6.1 |
| A held ACK may wait 1.6 ms, and not 0.4 | -1.2 | -5.4 | | +0.7 | -0.1 |
| Two small sends wake a worker | -6.2 | | | -1.1 | -2.0 |

The last also cost `--pattern chain` 27%. Reading before an absence cost the stencil 7% in four whole runs, whose ranges just overlap.
In the first set, bundled delivery ACKs and longer reading had seemed to gain 2 to 13%. The second set did not repeat that.

### Remembering a crowded core

A waiter takes one `sched_yield` that comes straight back to mean that it has its core to itself, and spins for 40 µs. [The night of 8,000 ranks](where-the-time-goes.md) had that spin as its largest function.
So we let a core count as shared for longer. These are seconds for the night at 2 x 64 on four cores, in whole runs that took turns. The columns have different numbers of steps.

| | Zen 3, 2 runs | Zen 5, 3 runs | another Zen 3, 3 runs | Zen 5, no LTO, 9 runs |
|---|---|---|---|---|
| unchanged | 2.20 (2.19-2.20) | 1.69 (1.41-1.84) | 1.84 (1.80-1.92) | 2.50 (2.19-2.97) |
| [shared until 16 offers in a row come straight back](patches/crowded-core.patch) | | 1.51 (1.45-1.52) | 1.91 (1.68-2.24) | 2.56 (2.41-2.82) |
| shared for eight times as long as an offer of over 0.5 ms took | 2.01 (1.97-2.05) | 1.48 (1.43-1.54) | | |
| the same, and asleep after one fruitless offer | 2.24 (2.22-2.27) | | | |
| asleep at once after such an offer | 3.43 (3.42-3.45) | | | |

The second row was adopted on its first figure, and taken back when the last two did not confirm it. The third has only five runs, and [more did not confirm it](on-intel.md#remembering-a-crowded-core). In the lab that spin is 1% of a crowded profile with the second row, and no core is ever idle, so the real machines may differ.

### No send for an ACK frame alone

If a turn's last packet has too little room for the frame but is not full, offload cannot take the frame's packet along. That doubles the sends of about 3% of all sizes.
[A patch](patches/ack-frame-in-burst.patch) fills the packet up with a frame of its own. Its test shows one send at every size, and 11,000 fresh fault seeds were clean.
But the night's packets did not fall: at 3 x 8 they were 272,000 to 276,000 in three runs, against 271,000 to 272,000, and no time changed beyond its range. So it was not kept.

**The wrong guesses** were that the gap was in round trips, and that a slow copy from shared memory lacked only a prefetch.

## What stands in the way

- **With no core to spare,** the kernel's cost for each burst of 64 KB, and two passes over the bytes that TCP does not make.
- **On dense machines,** a delivery ACK for each pair of ranks, and a gather that one core takes in. Bundling those ACKs deserves a trial on a quiet host. Lanes do not help with shared memory.
- **In `phases` and the stencil,** a send completes only when its receiver returns to the library. A spinning thread that answers for it [gained 6 to 16%](clean-network.md#idle-cores-and-fewer-takeovers) in an earlier trial, and is not built.
- **In the solver,** P1. Injecting Open MPI 4.1.4's nonblocking sends for it would give that promise up, and was not done.
