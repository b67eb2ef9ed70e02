# Working by the burst

**The problem.** Through buffers far larger than the cache, transfers of 16 MiB had 0.66 of the best rival's speed as sends, 0.68 as writes, and 0.19 as reads (`bench/run bulk`).
A profile showed two causes. A read's reply was allocated and then copied a byte at a time, because g++ 12 makes such a loop of `std::ranges::copy` from a span to a pointer.
And each of a burst's 44 packets went through all the steps that only its first and last need.

## What was built

**Trains.** Nearly all of a burst is full packets whose headers differ only in the offset. The sender writes such a *train* in one loop, and tells loss detection once. The receiver takes the
first packet by the general path, which judges its age and its place. It then only compares each following header with the one that it expects, verifies the checksum and copies,
and updates the session once. Anything unexpected ends the train and goes the general way. The packets are the same as before. Encrypted packets and those in envelopes still go one by one.

**A read's reply** must be kept until it is acknowledged, since a retransmission with newer bytes would break the order of reads. There were three options.

1. No copy, reading the region again. It is unsafe, and was not built.
2. `memcpy` into a block from a pool, and packets built from there. The first copy took 28% of the sender's time and the second 9%, where a send's only copy takes 27%.
3. The block holds the finished train, and the kernel reads it from there. A retransmission finds the bytes between the headers. **This was chosen.**

The pool keeps at most 32 blocks, which is 2 MiB, and only in a process that has served long reads.
The same byte loop was in C's `sennit_all_gather` and in two copies of Python's receives.

## What each change gains

Whole runs differ by more than most of these gains. So in a trial (f39f88c9) both processes threw the switches together every 10 ms. These are changes in the speed of 1 MiB transfers
through 64 MiB, over loopback at an MTU of 1,500 on a busy Intel machine, without LTO. Each has the standard error over 6 or 8 runs.

| | sends | reads | sends, both ranks on one core | reads, likewise |
|---|---|---|---|---|
| `memcpy` and the pool, from 12 whole runs | | | | 0.69 to 1.51 GB/s |
| trains at the sender | +4.6% ± 0.9 | +9.0% ± 1.0 | +1.3% ± 0.6 | +4.7% ± 0.6 |
| trains at the receiver | +1.1% ± 0.4 | +1.3% ± 0.9 | +4.0% ± 0.6 | +4.3% ± 0.7 |
| the reply kept as a train | 0.0% ± 0.4 | +10.6% ± 0.9 | +0.3% ± 0.5 | +3.8% ± 0.4 |
| not kept: reading 2 bursts in a call, and not 8 | +1.0% ± 0.3 | -0.2% ± 0.5 | 0.0% ± 0.8 | -0.2% ± 0.4 |
| not kept: a sender reads its socket only after every fourth burst | +1.7% ± 0.6 | -0.3% ± 0.5 | +0.8% ± 0.5 | -1.1% ± 0.6 |
| not kept: prefetching further ahead before the system call | +0.2% ± 0.8 | +1.9% ± 0.6 | -0.2% ± 0.5 | -0.6% ± 0.5 |

The profile had promised the sender 12% from trains. That was a wrong guess: those steps had been running while the core waited for memory. From a hot buffer the gain is indeed 12%.

In 7 alternating runs of 100 steps at 4 x 1, the night went from 0.130 s (0.116-0.279) to 0.101 (0.080-0.300) on `clean`, from 0.226 (0.200-0.233) to 0.193 (0.186-0.220) on `wire`,
from 0.267 (0.211-0.306) to 0.228 (0.201-0.275) on `lossy`, and from 0.831 (0.805-0.848) to 0.822 (0.809-0.842) on `shallow`.

## The aim of TCP's speed was missed

These are milliseconds for a GB from `bench/run bulk`, in 4 or 5 alternating runs on an AMD machine that ran three such comparisons at once. The rivals were `tcp;ofi_rxm` in Debian's and today's versions,
today's Open MPI over UCX on `clean`, and Open MPI over TCP in the first case alone. That one won there, so the other ratios may flatter us.

| | | before | now | best rival | speed |
|---|---|---|---|---|---|
| 1 MiB, `clean` | send | 468 (309-543) | 434 (302-505) | 287 (243-491) | 0.66 |
| | read | 872 (692-928) | 440 (337-591) | 244 (227-485) | 0.55 |
| | write | 453 (291-582) | 443 (289-499) | 258 (239-552) | 0.58 |
| 16 MiB, `clean` | send | 480 (458-500) | 419 (355-550) | 270 (226-320) | 0.64 |
| | read | 878 (795-1,038) | 351 (299-535) | 295 (205-594) | 0.84 |
| | write | 440 (326-477) | 333 (295-517) | 357 (232-552) | 1.07 |
| 1 MiB, `jumbo` | send, read, write | | 500, 496, 530 | 383, 319, 396 | 0.77, 0.64, 0.75 |
| 32 MiB, `jumbo` | send, read, write | | 395, 366, 395 | 288, 260, 242 | 0.73, 0.71, 0.61 |

On the busy Intel machine, without LTO, the same four cases gave 0.66 to 0.89 against `tcp;ofi_rxm`. The sender is the limit there. This is its budget for a burst of 44 packets, from profiles of the quickest runs.

| µs | Sennit | `tcp;ofi_rxm` |
|---|---|---|
| reading the source from memory, in our checksummed copy or in the kernel's | 4.9 | 5.5 |
| the kernel's copy from our hot buffer | 1.8 | |
| the kernel's zeroing of new pages | 3.6 | 2.5 |
| all else, nearly all of it in the kernel: pages, routing, two veths and the bridge | about 7.7 | about 4.7 |
| in all | 18 | 12.7 |

A bare program with our packets and no protocol (`bench/burst_variants.cpp` in the trial) takes 17.1 µs, so the protocol costs about 1. Without headers or checksums it takes 15.3 to 16.8.
A connected socket, huge pages and eight other ways of prefetching gained nothing clear. Only splicing with non-temporal stores did, at 13.9, and [that is unsafe](bulk.md).
Bare TCP took 17.3 µs in that program (quartiles 14.3 and 17.9). We did not find why the rivals' TCP is often quicker than that. More speed needs [more cores](lanes.md).

## A small message keeps its three ways out

Without `ShortPath::push`, an 8-byte send and its receive take 8,277 instructions and not 7,745. Without `ShortPath::send` as well they take 9,747, and the latency over loopback is 3.71 µs (3.59-4.62)
and not 3.56 (3.37-4.14), in 10 runs each. Removing the push alone did not show in the latency. Both stayed at first, since programs that are bound by latency are where we lose to TCP. [The push has since gone](clean-network.md#what-was-kept).
