# Where bulk's time goes on a clean network

**The problem.** The night on `clean` was 1.15 to 1.2 times as fast as the best rival, and a stream from one buffer 0.6 times. TCP copies each byte once on each side.
We copied it twice on each side, and checksummed it. On an idle AMD machine (Zen 3, which has no AVX-512), the night's samples at 4 x 2 were: the kernel's copy when sending
8.4%, the CRC 6.2%, our copies 4.5%, the kernel's copy when receiving 4.4%, and about 29% spinning. Nothing stood out, so this is a list of small things.

## Method

Whole runs differ by 5 to 10% with the cores that ranks happen to get. So, as in [fewer-sends.md](fewer-sends.md), a scratch build made each idea a switch, and all ranks
threw the switches together every 10 steps, in shuffled order. Figures are the change in the mean step, with the standard error over 5 to 8 runs, on idle AMD machines.

## What was tried

| | night, 4 x 2 | night, 3 x 8 | all-to-all, 4 x 2 | |
|---|---|---|---|---|
| CRC by 256-bit folding, copying as it sums, in place of `memcpy` and ISA-L | -4.5% ± 0.6 | -4.9% ± 1.6 | -6.2% ± 0.7 | kept |
| Splicing bursts from a huge page; two runs | -1.4% ± 0.7, +1.4% ± 0.5 | -3.2% ± 0.9, -0.2% ± 1.1 | -0.7% ± 0.5, -2.8% ± 1.2 | |
| The same with non-temporal stores, against splicing alone | -2.5% ± 0.7 | -5.2% ± 1.8 | -6.6% ± 1.7 | |
| And with the header's line prefetched for writing | -4.4% ± 0.9 | -5.2% ± 1.0 | -8.3% ± 1.9 | kept |
| No run of 23 prefetches before each packet's copy | -1.0% ± 0.3 | -3.2% ± 0.9 | | moved into the loop |
| Splicing from 6 KB, or from 40 KB, and not 16 | -0.4%, -0.8% ± 0.5 | -0.8%, -0.6% ± 1 | | |
| Checksumming on the way into the receive; two runs | 0.0% ± 0.7, +0.2% ± 0.7 | +1.2% ± 0.8, +3.1% ± 1.7 | -1.3% ± 0.9, +0.2% ± 1.6 | removed |
| Reading 3 bursts in a call, and not 8 | +0.9% ± 0.7 | -1.4% ± 0.9 | | |
| Finishing one peer's backlog before the next | -1.7% ± 0.5 | +0.3% ± 1.0 | -0.1% ± 0.6 | |
| Peers with remote memory traffic to the front of the bulk queue | +1.1% ± 0.9 | +2.9% ± 1.2 | | |
| Such peers take their turn at once, with that traffic first; two runs | -1.5% ± 0.8, -2.3% ± 0.4 | -0.9% ± 0.8, -2.2% ± 1.2 | | not kept: as tried, it could starve messages |

**Splicing alone gained nothing, which we did not expect.** The kernel's copy vanished from the profile, and a 64 KB send took 11 to 16 µs where an empty one takes 9. But that
copy had never been slow for its own sake. Its pages had just been read by a receiver on another die, and each line had to be taken back before it could be written.
Splicing only moved that wait into our own copy. A non-temporal store does not wait. It needs whole lines, and a packet of 1,472 bytes is exactly 23, so only the header's line
goes through the cache. Together, splicing and streaming take 5.9% ± 0.6 off the night at 4 x 2, 7.9% ± 1.1 at 3 x 8, 2.5% ± 1.2 on `wire` and 1.6% ± 0.3 on `lossy`.
A 1 MiB stream through 64 MiB went from 2.28 GB/s (1.87-2.97) to 3.35 (3.18-3.60); from one hot buffer the ranges overlap, 3.46 (2.62-3.66) before and 3.06 (2.80-3.76) after.
None of this was measured on an idle Intel machine. The cipher's output does not start on a line. Sealing a packet in a scratch buffer and streaming it from there gained nothing (0.7% ± 1.3).

**Splicing was removed**, with the non-temporal stores that served it. Its last commit is c8cec35, "End all of a session's paths and receives with it".
`splice` never says when the kernel has let go of a page, so a buffer was used again once the peer had acknowledged it. That argument failed three times: for a dead peer's port, for a relay's port, and
for a packet socket, which with encryption on saw the plaintext of later packets as they were built in place. It was slower on Intel, and on another AMD EPYC the gain above did not come back:

| `bench/run compare -n clean -s 4x2 -p night all-to-all -r 15 --steps 1000`, in seconds | spliced | copied |
|---|---|---|
| night | 1.34 (1.11-1.45) | 1.32 (1.16-1.42) |
| all-to-all | 1.70 (1.54-1.76) | 1.66 (1.51-1.75) |

Those are medians and ranges of alternating runs of one build without LTO, on eight reserved cores of a machine that was otherwise busy. The other providers have no such flaw: the kernel copies in `send`, and `direct`
gives its adapter a burst only once it is encrypted, and stages nothing over it until the adapter has finished.

**Receiving in one pass** (in 18d45b7) lost for the second time; [checksum.md](checksum.md) has the first. The second pass reads from the first-level cache, and both forms wait for the destination's lines.

## What removing it cost

Version 0.3's long streams were a third slower than 0.2's, so the removal (5b41343) was set against its parent and against e922dda, in two sessions on idle AMD machines
without AVX-512. The builds took turns. These are medians and ranges on `clean`, from `bench/run two-hosts` and from `bench/run compare --steps 400`.

| | runs | spliced (the parent) | copied (5b41343) | e922dda | non-temporal stores, but copied |
|---|---|---|---|---|---|
| 1 MiB sends through libfabric, GB/s | 4 or 5 | 3.32 (2.87-3.42) | 2.75 (2.32-3.49) | 2.33 (2.23-2.88) | 2.32 (2.22-3.04) |
| 1 MiB sends, native, GB/s; second session | 15 | 3.10 (2.21-3.52) | 2.27 (1.79-3.44) | 2.25 (2.00-3.13) | |
| the night, 4 x 2, s | 5 | 0.516 (0.483-0.554) | 0.526 (0.500-0.596) | 0.503 (0.472-0.515) | |
| the night, 3 x 8, s | 7 | 1.00 (0.93-1.04) | 1.05 (0.96-1.13) | 1.06 (0.98-1.17) | 1.19 (1.11-1.21) |
| the same in the second session, whose host starved the virtual cores | 15 | 1.06 (0.90-1.79) | 1.04 (0.94-2.82) | 1.12 (0.96-1.53) | |

So that commit accounts for the streams' loss, and the later changes to windows and grants are not needed to explain it. Copied streams fall into two groups, near 2.25 and 3.1 GB/s.
We take those for cores on different dies and on the same one, but did not pin them to show it. Non-temporal stores without splicing are no cure: they made the night 13% slower.
Prefetching the destination for reading, as 0.2 did, and not for writing, gained nothing either (2.35 GB/s against 2.33).

**Splicing stays out.** It gains 37% on a bare stream between two processes of this processor, but it had to gain 5% on a realistic workload, and on the night it gained 1.9%, 4.6% and -1.5%.

**Those runs were too few.** One run of the night at 3 x 8 differs from the next by 6%, so we took 34 rounds of five builds and a baseline, in shuffled order and with a fresh seed for each round, on an idle AMD machine
(`bench/run compare -n clean -s 3x8 --steps 250`, with `sennit:build=FOLDER` for each build). The change is the mean over the rounds, with its standard error.

| | seconds | change against 0.2 | median step, ms | 99th-percentile step, ms |
|---|---|---|---|---|
| 0.2 (029b97a) | 0.564 (0.495-0.672) | | 1.78 | 6.71 |
| spliced (c32dbcc, the parent) | 0.564 (0.476-0.649) | -1.7% ± 1.1 | 1.78 | 6.52 |
| copied (5b41343) | 0.589 (0.506-0.682) | +3.8% ± 1.2 | 1.91 | 6.58 |
| with the short paths (c6f634c) | 0.596 (0.509-0.697) | +5.1% ± 1.1 | 1.91 | 6.68 |
| 0.3 (162a2fe) | 0.591 (0.502-0.696) | +4.9% ± 1.2 | 1.90 | 7.00 |
| `tcp;ofi_rxm` | 0.714 (0.594-0.885) | +22.7% ± 1.5 | 2.51 | 6.26 |

So **0.3 is 5% slower than 0.2 at 3 x 8, and the removal is the whole cause.** A profile agrees: the kernel's copy when sending rose from 1,260 samples to 11,044, of about 160,000. We had suspected the new rules for
grants and timers, wrongly. Every build sent the same 2.80 million packets and about 1,860 grants, with no retransmission, probe or reduction of the window.

The gain thus reaches the 5% that we asked for, at this shape on this processor, and splicing still stays out, because nobody has found a safe way to know when a page is free. The copy is slow here because its pages
were just read by a receiver on another die, which should not happen where the receiver is another machine. We did not measure that.

The 99th-percentile step is the gather, and it is 4 to 12% longer than `tcp;ofi_rxm`'s in every build, spliced or not. Rank 0 is [never idle in it](#what-is-left), and verifies and places each byte, which TCP does not.

## Not built

**Splicing from the application's own pages.** A packet cannot then have a header, since a burst would need 88 fragments, so a burst would be bare payload with one packet of checksums. Three things stopped it.
A bare packet carries no session id, and a CRC is linear, so a stranger who knew the payload could forge one that passes. The kernel may read the pages after the send has completed, which the library promises
never to do. And the application's pages are small: the ring, on small pages, was no faster than copying (1,480 µs a step against 1,451, and 1,406 on a huge page; 9 whole runs each).

## What is left

A timeline of every rank shows that the last to finish a step is idle for 4 to 7% of it. A send costs 9 µs before its first byte, and a rank makes 18 in a step. In the gather at 3 x 8, rank 0 is never idle: of
6.3 ms it spends 1.5 in the kernel's copy, 1.7 verifying and placing, 0.9 in shared memory, 0.9 sending and 1.2 making and checking data. That step is the 99th percentile.

**Loss of 0.01%** cost 12% in one comparison of three whole runs, which is within what the cores that ranks get can do. It is not the lost packets (0.4 a step) that cost. One loss makes timers eager for 32,768 packets, which drew 6 probes
and 4 needless retransmissions a step: with that switched off inside a run the night was 1.6% ± 0.5 faster, but at 1% loss it is 1.6 times slower. And where loss is so rare, one in three looks like a full queue and reduces the window, which drew 6 grants a step.

On `wire` and `lossy` half of all time is the kernel's 2 to 3 µs for each packet, and none of the above shows. At 3 x 8 a step takes 7.6 ms on `wire`, against 3 ms for the same packets a rank at 4 x 2. Sixteen senders then
feed one host's veth, whose ring of 256 packets has one consumer, and overflows. That consumer seems to be the limit: with the congestion window never reduced, a fifth of all packets were dropped and the step took just as long.
