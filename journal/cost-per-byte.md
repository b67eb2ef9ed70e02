# The cost of each byte, and idle cores for many peers

**The problem.** After [the one data path](one-data-path.md), large transfers had 1.15 to 1.28 of tuned TCP's speed on four cores a side, and 0.45 to 0.56 on one. Encryption added 10% to 12% to the night.

## Method

All figures are from virtual machines of 32 Zen 3 cores (family 25, model 1) that ran nothing else, with LTO. Each table is from one machine, and machines differ by a third.
A scratch build made each idea a switch, and timed each part with the cycle counter. Both ranks of a transfer threw the switches between passes of 256 or 512 MiB, and a night's ranks every 16 steps.
A pass is *near* if a cache line took under 130 ns between its two cores, before and after. Otherwise it is *far*. The host moves the cores, so one command can meet both.

## Where the time went

These are ms for a GB of 1 MiB sends, on one core a side, before any change. They are medians of 12 near and 15 far passes.

| | near | far | the least that it could take |
|---|---|---|---|
| sender: sealing from memory | 102 | 101 | 52, at the 74 ns of an aligned packet in the cache |
| sender: the kernel's send | 190 | 319 | the same: a copy, and the way through veth and the bridge to the peer's socket |
| sender: polls that find nothing | 12 | 12 | 0 |
| sender: headers, turns and ACKs | 36 | 36 | |
| **sender, and so the transfer** | **340** | **468** | **242 near** |
| receiver: the kernel's copy | 66 | 126 | the same |
| receiver: opening | 98 | 101 | 52 |
| receiver: the copy to a cold buffer | 77 | 80 | 35, if the buffer is in the cache |
| receiver: sending ACKs | 18 | 20 | |
| one bare TCP stream, in other runs | 173 to 177 | 279 to 561 | |

**The sender is the limit, and near cores spend longer in its system call than TCP needs for everything.** So 0.85 is out of reach there: a free cipher and protocol would give 0.9, and the roof with this cipher is 0.72.
We suppose that TCP wins by running part of its sending on the receiver's core, when an ACK opens the window. We did not prove it. A read cost another 77 to 92 for its snapshot.

With four lanes a side, the receiving caller waited for its workers' copies for half of the time and read almost nothing. The snapshot of a read took 73 to 85 with four lanes or with eight, which is what one core needs:
the workers were in the midst of sends, and the caller waited for them.

## What each change gains by itself

| change | effect, in ms for a GB unless it says otherwise |
|---|---|
| The cipher prefetches the bytes' place while it opens | The copy falls from 83 to 36, and opening rises from 99 to 108. A one-core transfer gains nothing, since its sender is the limit. With the next row, the night gains 0.5%. |
| It prefetches the source of a read's next snapshot while it seals | The snapshot falls from 92 to 51, and sealing rises from 97 to 112. The read goes from 617 to 599, far. |
| With AVX2, two stores of 256 bits in place of four of 128 | A packet in the cache takes 93 ns to seal and 89 to open, from 120 and 119. In a transfer, sealing goes from 108 to 98 and opening from 108 to 90. The night gains 1.5%. |
| Unrolling that loop | 3 more on each side, near the noise. |
| The receiving caller reads once before it joins the copies | 175 against 171, which is nothing. |
| And takes 1 MiB in a slice | 161, on four lanes. |
| Each lane copies the part of a reply that it sends | A read takes 1.23 to 1.32 times as long as a send, from 1.3 to 1.5. No snapshot at all, which is unsafe, gave 1.0. |
| Six or eight lanes, with 32 cores | Sends take 142 and 114, against 176 on four. Where both ranks shared 8 cores, six took 149 against 135, in one run. So a process takes half of its cores, from four to eight. |

A header has 26 bytes, so no body is aligned. A Zen 4 does not care ([aegis.md](aegis.md)), and we had wrongly carried that over to a Zen 3.

## Many peers

A rank of the night spends 35% to 45% of a step sealing and sending, in bursts too short to spread. So whole turns go to a worker, in order for each address, and the peer needs to know nothing.
These are the mean µs of a step at 4 x 2, from one run of 1,500 to 7,000 steps each.

| | night | all-to-all | night on `wire` | phases |
|---|---|---|---|---|
| the caller alone | 1,523 | 1,804 | 3,297 | 1,717 |
| turns go to up to three workers | 1,401 | 1,635 | 2,691 | 1,719 |
| and they stay awake for 1 ms, not 0.3 | 1,408 | 1,664 | 2,612 | 1,721 |
| and small sends go to them too | 1,371 | 1,598 | 2,548 | 1,736 |
| the same with one worker, and six jobs queued (**built**) | 1,330 | 1,621 | 2,631 | 1,739 |

**On a full machine it lost:** 6% to 10% at 3 x 8, and 3% to 8% at 2 x 14, although the workers had cores of their own. Those are probably the other hardware threads of the ranks' cores, and the host also made our cores wait.
So turns are handed over only while a third of the machine's cores are idle, by the count of running threads in `/proc/loadavg`. That share is a guess between 16 busy cores of 32, which gained, and 24, which lost.

A lane used to drop a burst for which the socket had no room. That would have turned a slow link into loss, so on the main flow it now refuses. A turn that is late makes the caller work alone for a while.

## What failed

| | result |
|---|---|
| Workers also read and open for many peers | The night took 1,456 µs against 1,192, and the all-to-all 2,183 against 1,921. The rank must then fetch its data from another core. |
| Waking two workers, or waking for one waiting peer | 1,241 and 1,229, against 1,192. |
| Non-temporal stores into the receive | The copy took 69 against 77, where the prefetch gives 36. |
| Prefetching the source further ahead, or with other hints; reading two bursts in a call; opening 12 packets at a time | Nothing. |
| Shifting the buffers by 6 bytes, which aligns the bodies | Sealing and opening each fall by 6, but the night did not gain: 1,563 against 1,523. |
| A profile-guided build, trained on collectives and on transfers of 128 KiB | The night took 0.632 s (0.495-1.18) against 0.637 (0.544-0.766), and the all-to-all 0.754 against 0.768, in 7 runs on a noisy host. Training and building again took over three minutes more, and needs root. |
| Four bursts in a pass for a lone peer | It saves about 35, or 7% of a one-core transfer. **Not built:** the later bursts would bear too early a time, and congestion control reads that as a queue. It needs a clock within the pass. |

**The first simulated runs of turns proved little.** They were clean, but few seeds ever had three peers waiting, so some blocks of 200 handed nothing over. Their test then failed on another change's timing. Those seeds now hand over however few peers wait.

## Results

"Before" is 1cea7075. "After" is these changes on d871ec13, which has other work too. Each cell is the median and range of three runs in turns, and none was left out.
[The page on performance](../docs/performance.md#default-settings) has the commands and the baselines' times. The three sizes of transfer ran at the same time, on cores of their own.

| | before | after | speed, before; after | goal |
|---|---|---|---|---|
| the night on `clean`, 4 x 2, s | 0.772 (0.710-0.869) | 0.636 (0.577-0.746) | 1.05; 1.28 | 1.3 |
| the same at 3 x 8, 300 steps | 0.750 (0.723-0.770) | 0.705 (0.686-0.714) | 1.10; 1.17 | 1.5 |
| on `wire` | 0.630 (0.612-0.645) | 0.524 (0.524-0.541) | 1.59; 1.91 | 2 |
| on `lossy` | 0.364 (0.355-0.400) | 0.344 (0.330-0.346) | 5.07; 5.37 | 5 |
| the all-to-all | 0.499 (0.498-0.519) | 0.472 (0.472-0.480) | 0.64; 0.68 | 0.9 |
| phases | 0.526 (0.506-0.540) | 0.558 (0.531-0.567) | 0.82; 0.77 | 1 |
| sends of 32 MiB, four cores a side, ms for a GB | 164 (157-195) | 156 (155-184) | 1.18; 1.24 | 2 |
| reads | 243 (238-255) | 209 (208-258) | 0.98; 1.14 | 2 |
| writes | 173 (171-195) | 161 (150-181) | 1.67; 1.79 | 2 |
| sends, eight cores a side | 170 (162-206) | 130 (130-145) | 1.51; 1.98 | |
| reads | 219 (192-257) | 169 (152-172) | 1.39; 1.80 | |
| writes | 161 (145-193) | 128 (119-134) | 1.65; 2.06 | |
| sends of 1 MiB, one core a side | 530 (415-549) | 561 (547-742) | 0.48; 0.46 | 0.85 |
| reads | 553 (538-608) | 552 (519-605) | 0.45; 0.45 | 0.85 |
| writes | 522 (410-703) | 362 (358-759) | 0.74; 1.07 | 0.85 |

The one-core rows show only where the cores happened to be. **Phases seem 6% slower,** where the switches had shown 1%, which was [the cost of waking the worker](waking-workers.md). With a worker, the night uses 1.5 times the processor time.

Encryption now adds nothing that shows to the night at 4 x 2 (0.667 s without it), and 5% at 3 x 8 (0.670). With 255 busy peers it adds nothing either: 8 steps of the all-to-all at 8 x 32 took 1.40 s (1.37-1.42) with it and 1.45 (1.35-1.48) without.
But eight ranks shared each core there, which hides a small cost. Not measured were 2 x 14 after these changes, unencrypted reads on one core, AVX-512, and a real adapter.

## What stands in the way

- **The kernel's send,** at 12 µs for a burst between near cores and 22 between far ones. Its copy waits for pages that the receiver has just read. Splicing avoids that, and [is unsafe](bulk.md). A real adapter should not have this cost.
- **A read's snapshot.** A record with a whole window of its read still to come could do without one. But a region that closes, and an exit, would then have to reach into the stream.

[The data path has since been shortened](fewer-lines.md), and lost the prefetches on lanes and of a read's source.

### A second look

**Nothing that was tried gained.** These switches were thrown between passes of 256 MiB, 13 or 15 times in each of two runs on a Zen 3. The figures are per cent of the time without them.

| | sends | reads |
|---|---|---|
| four cores a side: a window of 8 MiB, and not 3 | 97, 102 | 104, 106 |
| and the receiver takes 4 MiB in a slice | 97, 106 | 102, 110 |
| that window, and three times the queue at the sender | 101, 103 | 105, 106 |
| one core: four bursts in a pass, each with its own time | 100, 98 | 96, 100 |

So the 7% that was expected of the last row is not there. In a profile of sends on four cores, the kernel's two copies took 357 ms of processor time for a GB, the cipher 223 and the copy to the buffer 118.
Those alone are 87 ms on eight cores, of the 174 that the profiled transfer took, and [bare packets on four threads](lanes.md#what-each-change-gains) take 115. Twice the speed of a TCP stream of 193 would be 96.
A read's snapshot adds 161 ms of processor time.

Three runs of the unchanged code on another machine had 1.75 (sends), 1.37 (reads) and 1.92 (writes) on four cores, and 0.37, 0.61 and 0.71 on one. Sennit took 167 (149-182), 203 (187-215) and 141 (138-154) ms on four, as before. TCP was slower there.

**The third of idle cores is still a guess.** Without that condition the night took 0.697 s (0.679-0.713) against 0.642 (0.631-0.690) at 3 x 8, and 0.733 (0.688-0.780) against 0.696 (0.644-0.771) at 2 x 14, in four runs.
The fact that we wanted is which cores are hardware threads of one core. But these virtual machines report one thread for each, so a rule from the kernel's topology would lose there.

## One small grant took a transfer off its lanes

Under load, two tests found under half of the expected bytes on lanes: 3 of 64 runs under the thread sanitizer, beside busy loops. A transfer stayed on lanes only while its very last bytes had gone by them.
A slow receiver grants a few packets now and then, which are too few for a lane, and the rest of the backlog was then too small to begin again. A session now remembers what its last turn with room for bulk chose.
With that, 256 of 256 such runs passed. Its gain in speed was not measured. The first guess was that spurious losses had suspended offload, but the failing runs counted no suspension.
