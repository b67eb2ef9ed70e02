# Lanes

**The problem.** One core [sends no faster than about 3.5 GB/s](bursts.md), a rank that moves large arrays often has cores to spare, and clouds cap each flow.
[The page on lanes](../docs/internals/lanes.md) says how they work now.

## The first trial forked and joined

In 4680e649 all threads met at the start and the end of each record, and a receiving thread put each packet in its place at once. With four cores a side it had 1.4 (sends), 1.5 (reads) and 2.0 (writes) times the
best rival's speed. But it placed bytes before it had judged their age, which breaks P5, and everybody waited for a worker that had lost its core.

## What was chosen

**The caller keeps the whole protocol.** A reliable stream for each lane would have meant a second implementation of sessions, credit and liveness. Instead the sender's workers are a device with a queue, and the receiver's
are a device that verifies. The receiver puts bursts back in order before the protocol sees them, as Juggler does for TCP (Geng and others, EuroSys 2016). So P5 is judged where it always was, and the wire gained one bit.
The price is that a small message to the same peer stays behind the bulk.

**A worker that loses its core within a copy** must neither finish it late nor hold up an error. There were three options.

1. Restartable sequences would let the caller take a copy back from a thread that is not running. But the copy must then be written in assembly for each processor, without its checksum. And a worker that has just
   entered a page fault still gets `SIGSEGV` if the buffer is unmapped meanwhile. This was not built.
2. A signal could do the same, but a library should not own one.
3. The caller waits, and moves the worker to its own core. The wait is then as long as if the caller had copied. **This was chosen.** It does not cover a debugger that stops one thread.

`SCHED_IDLE` would have left the choice of idle cores to the kernel. It was not used, since an unprivileged thread cannot leave that class, so option 3 would not work, and a process could not exit until its workers got a core.

## What each change gains

In a trial (67a4a87c) both processes changed the switches between passes of 1 GiB. These are the medians of 9 passes of 16 MiB sends, and of 2 of reads, in ms for a GB, on `clean` with four cores a side of an idle AMD Zen 3 machine.

| | sends | reads |
|---|---|---|
| no lanes | 421 | 451 |
| the caller alone, on eight flows | 408 | 497 |
| four lanes, records of 4 bursts | 126 | 182 |
| records of 8 bursts | 124 | 195 |
| records of 16 bursts | 122 | 188 |
| and the caller leaves a copy to the lane that read it for 30 µs (**built**) | 118 | 170 |
| not kept: the receiver takes 1 MiB in a pass, and not 256 KiB | 121 | 168 |
| not kept: the same without those 30 µs | 124 | 180 |
| not kept: the same, but the caller makes every copy to the buffer | 145 | 182 |
| not kept: as without the 30 µs, with twice the queue at the sender | 120 | 176 |

On the same machine a bare program with our packets and no loss recovery took 115 on four threads, and four bare TCP streams took 109 (one took 159 to 273). So sends are at the limit of this processor's kernel path.

**Shared memory was tried, and lost** (also in 67a4a87c). The lanes shared a single copy by `process_vm_readv`. That took 102 to 191 ms for a GB, with up to four times the processor time, where two copies
through the bounce pool took 90 to 114. Only where the two processes seemed to be on different dies did it win, by 177 to 257. Sharing the two copies themselves would need a far larger pool, and was not tried.

## Results

These are from `bench/run bulk` on idle AMD Zen 3 machines, with eight cores for the two ranks and 16 queues in each adapter. The rivals were Debian's Open MPI over TCP and `tcp;ofi_rxm`; today's versions were not run.
The three 64 MiB cases ran at the same time, on cores of their own. Each cell has the ms for a GB with their range, and the speed against the better rival's median. The last column has both ranks' processor ms for a GB of sends.

| | runs | send | read | write | aim | processor, and the rival's |
|---|---|---|---|---|---|---|
| 32 MiB, `clean` | 3 | 124 (102-152), 1.33 | 163 (151-170), 1.19 | 124 (116-124), 1.39 | 2.5 | 981, 318 |
| through MPI | 3 | 131 (124-133), 1.27 | 128 (111-135), 1.51 | 121 (119-149), 1.42 | 2.5 | 1,033, 318 |
| encrypted, against plain TCP | 3 | 191 (186-224), 0.87 | 242 (237-257), 0.80 | 216 (194-238), 0.80 | 2 | 1,516, 318 |
| 4 MiB, `clean` | 2 | 163 (143-183), 1.73 | 225 (223-227), 1.54 | 150 (149-151), 2.00 | 1.7 | 1,269, 552 |
| 64 MiB, `wire` | 2 | 482 (444-519), 2.94 | 544 (510-578), 2.59 | 457 (423-491), 2.88 | 2 | 3,200, 2,802 |
| 64 MiB, `lossy` | 2 | 548 (493-603), 4.12 | 592 (466-717), 3.87 | 518 (515-521), 4.53 | 2 | 3,536, 4,289 |
| 64 MiB, `capped`, against `tcp;ofi_rxm` alone | 2 | 482 (421-543), 3.47 | 444 (427-462), 3.77 | 483 (420-545), 3.47 | 3 | 2,775, 3,344 |
| 1 MiB, `clean`, one core a side, so without lanes | 2 | 539 (510-568), 0.80 | 524 (489-560), 0.74 | 366 (290-442), 0.91 | 1.0 | 1,074, 851 |

**The aims on `clean` were missed.** One TCP stream takes anything from 154 to 386 ms there, which we put down to whether its two ends share a die. Open MPI's was at the quick end in the first three rows.
Four bare TCP streams took 106 ms and 670 of processor time, and our bare packets on four threads 119 and 920. So even those would have had only 1.6 times that rival's speed.
Reads are slower than sends, presumably because one lane copies the reply and another builds its packets.

| | | aim |
|---|---|---|
| the 99th percentile of a round trip of 8 bytes to the same peer, beside 32 MiB sends | 876 µs, and 55 when idle; the better rival's are 34,134 and 24 | 3 times the idle one: **missed** |
| PyTorch 1.13's all-reduce of 25 MB at 2 x 1, in 2 runs | 11.8 ms (9.8-13.7), and 25.7 with one lane; gloo 14.7 (13.5-15.9), so 1.25 | 1.5: **missed** |
| the NCCL plug-in under its stand-in driver, 256 MiB each way from a warm buffer, in 3 runs | 137 ms (122-139), and 204 with one lane; one TCP stream 211 (173-235), so 1.54 | 1.5 |
| the same on `lossy` | 315 ms (308-412); TCP with BBR 1,028 (845-1,156), so 3.3 | 2 |
| the night at 4 x 2 with no core to spare, in 7 runs | 0.677 s (0.615-0.691), and 0.697 (0.649-0.798) before | within 3% |
| the all-to-all, likewise | 0.792 s (0.741-0.882), and 0.774 (0.699-0.819) before | |

The scripts and the TCP program for the NCCL rows are in 600330a3. That commit also has a patch by which one lane both copies a part of a reply and builds its packets. It was never measured.

## Wrong guesses

- **Reordering was to be the only new thing that the protocol saw.** At 1% loss the first version moved 35 MB/s. A turn's ACK frame overtook its bursts, and the receiver took the gap for a full queue. It did so whenever it had just woken,
  and whenever the frame shared an arrival with a retransmission.
- **A receiver could spin while it waits behind a gap.** On busy cores each such wait gave the core away for milliseconds. It now sleeps, and a lone burst leaves before its ACK frame.
- **A run's own length would say how long its packets wait for each other.** A loss cuts a burst into short runs, so exactly the runs that showed a loss seemed to have met a queue.
- **An echo would show which bursts have been overtaken.** A burst bears the time at which it left, but the sender knows only when it was queued. With a receiver that was 1 ms behind, 2% of all bursts were sent twice.
- **A transport would always end before its provider.** An endpoint closes its sockets first, to stop a device from reading. So a worker could use a provider that had been freed. No test failed until the thread sanitizer ran.
