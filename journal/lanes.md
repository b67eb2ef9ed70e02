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

In a trial (91314782) both processes changed the switches between passes of 1 GiB. These are the medians of 9 passes of 16 MiB sends, and of 2 of reads, in ms for a GB, on `clean` with four cores a side of an idle AMD Zen 3 machine.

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

**Shared memory was tried, and lost** (also in 91314782). The lanes shared a single copy by `process_vm_readv`. That took 102 to 191 ms for a GB, with up to four times the processor time, where two copies
through the bounce pool took 90 to 114. Only where the two processes seemed to be on different dies did it win, by 177 to 257. Sharing the two copies themselves would need a far larger pool, and was not tried.

## Wrong guesses

- **Reordering was to be the only new thing that the protocol saw.** At 1% loss the first version moved 35 MB/s. A turn's ACK frame overtook its bursts, and the receiver took the gap for a full queue. It did so whenever it had just woken,
  and whenever the frame shared an arrival with a retransmission.
- **A receiver could spin while it waits behind a gap.** On busy cores each such wait gave the core away for milliseconds. It now sleeps, and a lone burst leaves before its ACK frame.
- **A run's own length would say how long its packets wait for each other.** A loss cuts a burst into short runs, so exactly the runs that showed a loss seemed to have met a queue.
- **An echo would show which bursts have been overtaken.** A burst bears the time at which it left, but the sender knows only when it was queued. With a receiver that was 1 ms behind, 2% of all bursts were sent twice.
