# One host, end to end

**The aim:** level with the best of UCX, Open MPI and libfabric on 8-byte latency and on 8-byte and 4 KB rates.
[The result](first-version.md#one-host): on Intel, ahead at 4 KB and two thirds of the best at 8 bytes; on AMD, behind in every test.

## Measuring on a busy virtual machine

The same binary gave 0.44 or 0.62 µs as the host moved the cores, and 9 or 5 M/s, probably as their other hardware threads
idled or worked. So `bench/run one-host` probes the cache line around each run, and can discard runs by it. Plain `chrt -f`
misleads: threads inherit it, so UCX hung, and our helper, which then ran only when the caller yielded, made the core look
crowded (30 µs a message). `--reset-on-fork` cures both.

The first stream over libfabric let the sender inject without limit. That measured its queue of unexpected messages, and
made its main branch look 15 times slower than it is (0.76 against 14.7 M/s, partly load). Rivals' senders now stay within
the posted receives, as ours must.

## Steps

`sennit bench latency --sizes 8` and `rate --hot --sizes 8`, near cores. Each row was measured in turn with the one before.

| | µs | M/s |
|---|---|---|
| first working version (median latency) | 0.517 | 4.3 |
| [the rings' changes](shm-rings.md), dwelling, and a shortcut for a message that the oldest receive takes (`6a69728`) | 0.458 | 7.5 |
| shortcuts for sending and for receipts; slow paths moved out of line (`6be9307`) | 0.44 | 9.6 |
| the same, as a mean | 0.477 | 9.7 |
| a long-quiet UDP socket polled every 200 µs, not every 20 | 0.458 | 9.9 |
| `pause` in the polling loop (both `f61a53a`) | 0.436 | 9.9 |

Taken out one at a time, between far cores (0.627 µs): without holding the receipt 0.764, without dwelling 0.654, without
claiming ring lines 0.649. Between near cores, holding the receipt gains nothing.

## What did not pay

None of these was committed then. Link-time optimisation was later, [for two hosts](two-hosts.md).

| | result |
|---|---|
| Link-time optimisation with `-O3` | 0.418 against 0.44 µs and 10.1 against 9.6 M/s at best, for 15 to 30 s more in each link |
| The same with `flatten` on the entry points | 13% fewer instructions, and no gain that the noise let us see |
| Building completions in place in the queue | `perf` blamed the copy for 8%. In place it was slower (0.472 against 0.436 µs), as GCC cleared the entry with `rep stos`; with that forbidden, no better than before. |
| `cldemote` after publishing a frame | no change |
| Publishing before asking the client for a further record | 1% |
| Fetching 1 MiB at a time, not 256 KiB | 16.0 against 15.7 GB/s, for a fourfold wait behind a large transfer |

GCC also turned the copy of a header, known to be at most 80 bytes, into `rep movsq`: 7% of a sender's time.

## What is left

A small message still takes about 2,200 instructions over both sides (callgrind), spread thinly over four layers, and a
fifth or so of them are for the receipt that no rival sends. No single place is worth more than a few percent. To be level
would take a path from `Endpoint::send` straight into the ring, past the pulling seam.

## Contenders must take turns within milliseconds

The host moves a virtual machine's cores. Between the same two of them a cache line took 22, 105, 330 or 550 ns within one minute, and
a probe before and after a run does not say where the run itself was. `bench/run one-host-sweep` therefore keeps all contenders running,
gives them turns of 5 ms, and times the cache line inside each contender's own processes.

**That explains the 0.22 at 4 KB on AMD.** Taken in turns on an idle AMD machine, with the code from before this page's later changes, a
4 KB message in a stream took, in µs:

| a cache line takes | Sennit | Open MPI over UCX |
|---|---|---|
| 58 to 60 ns (one core complex) | 0.42, 0.43, 0.44 | 0.32, 0.45, 0.36 |
| 231 to 239 ns | 1.34, 1.37, 1.46 | 1.13, 1.24, 1.16 |

The published 0.613 and 2.78 million a second are 1.63 and 0.36 µs: Sennit's figure for far cores, against UCX's for near ones. On equal
cores the ratio is 0.8 to 1.05. Why the host placed those runs differently is not known. The guess that `prefetchw` is slow on AMD was
wrong: with plain `memcpy` the stream was the same within its noise.

## Through the plug-in, most of the time was a pause

On AMD an 8-byte ping-pong under Open MPI took 1.65 to 2.0 µs however near the cores were, and one of 4 KB was no slower. A caller that
polls in a tight loop pauses for a microsecond or two at each fruitless poll, once it has found nothing for 30 µs. But finding
something did not restart those 30 µs. Only a gap of a microsecond between polls did, which a ping-pong never leaves. So the fastest
exchanges paused at every poll, including the one with which Open MPI empties its queue before it replies.

Open MPI also injects its small sends. That same poll used to send the delivery ACK in a frame of its own, ahead of the reply. The
ACKs of injects now wait for the next record, for at most 100 µs, and never past a sleep.

One more guess was wrong. After a frame the reader looks at the next line of the ring, which should be a cache miss on the way to the
completion. Prefetching that line a message ahead gained nothing in a ping-pong (0.771 against 0.748 µs), and slowed streams by 6 to
14%. It was not kept.

## Where that leaves it

On an idle AMD machine, before [the sender's veto on a single copy](shm-large-payloads.md) was added. `bench/run one-host-sweep -r 9`, against the
better of Open MPI's own shared memory and UCX. Half a round trip of 8 bytes, with 55 ns for a cache line, takes 0.39 µs natively and 0.60 through
the plug-in (1.65 before), against 0.18. With 222 ns it takes 0.77 natively against 0.43. The aim of 1.3 times is missed: a message still takes some
3,000 instructions over both sides, and the largest function has a tenth of the time. Natively, the speed against the better baseline is:

| | 1K | 4K | 8K | 16K | 32K | 64K | 256K | 1M |
|---|---|---|---|---|---|---|---|---|
| ping-pong, fresh | 0.65 | 0.79 | 0.78 | 0.89 | 0.89 | 1.17 | 1.41 | 1.27 |
| exchange, fresh | 0.33 | 0.50 | 0.46 | 1.52 | 1.54 | 1.42 | 1.10 | 0.80 |
| stream, fresh | 0.71 | 1.20 | 1.10 | 2.64 | 2.07 | 1.66 | 1.42 | 0.78 |
| streams both ways, fresh | 0.99 | 1.06 | 0.88 | 1.43 | 1.28 | 0.99 | 0.96 | 0.79 |
| ping-pong, unchanged | 0.73 | 0.95 | 0.89 | 0.88 | 0.71 | 0.83 | 0.90 | 0.83 |
| exchange, unchanged | 0.64 | 0.78 | 0.68 | 0.81 | 0.51 | 0.64 | 0.80 | 0.72 |
| stream, unchanged | 0.88 | 0.98 | 0.82 | 0.98 | 0.83 | 0.84 | 0.91 | 0.85 |
| streams both ways, unchanged | 1.03 | 1.11 | 0.90 | 0.70 | 0.81 | 0.85 | 0.89 | 0.83 |

A cache line took 56 ns between the cores for the fresh rows, and 225 ns for the others.

Before, the unchanged rows from 64 KB up were 0.26 to 0.53. An exchange of small messages needs two crossings where the baselines need one,
since each send waits for its delivery ACK.

`bench/run mpi collectives -s 1x4`, through the plug-in: 0.19 to 0.33 of Open MPI's speed at 8 bytes, 0.43 to 0.50 at 1 KB, and 0.69 to 1.97 from 16 KB.
With `FI_SENNIT_COMPLETION=inject` the first two are 0.28 to 0.40 and 0.47 to 0.77. The small ones did not gain from the changes above, and at 1 KB
and 16 KB most were 10 to 35% slower than before in that run. A round takes about 1.8 µs, where the ping-pong suggests 1.2; the rest is not explained.

## Earlier tables, from runs that did not take turns

Two processes pinned to two cores, with default settings, at `88afee6` on an idle AMD machine: medians and ranges of 3
interleaved runs. **Here Sennit loses every test.** The older code does no better, so the difference from the second
table below does not come from a change in the library.

    sudo bench/run one-host -r 3 -c sennit sennit:build=BUILD_OF_f61a53a ucx mpi mpi-ucx libfabric

| | 8 B latency, µs | 8 B, M/s | 4 KB, M/s | 1 MiB, one buffer, GB/s | 1 MiB, 64 buffers, GB/s |
|---|---|---|---|---|---|
| Sennit | 0.723 (0.481-0.801) | 7.48 (6.50-7.74) | 0.611 (0.474-0.618) | 8.36 (6.25-8.47) | 4.15 (3.88-4.33) |
| Sennit at `f61a53a` | 0.866 (0.774-1.09) | 7.23 (5.37-7.42) | 0.619 (0.502-0.631) | 8.22 (7.33-8.66) | 4.13 (4.13-4.37) |
| UCX 1.13, `ucx_perftest` | 0.578 (0.157-0.582) | 7.25 (6.58-12.4) | 0.985 (0.982-3.37) | 9.88 (8.90-10.6) | |
| Open MPI 4.1.4 | 0.417 (0.162-0.433) | 7.99 (7.79-8.13) | 0.349 (0.331-0.391) | 9.83 (9.24-11.0) | 4.77 (4.40-5.26) |
| Open MPI over UCX | 0.596 (0.184-0.604) | 6.44 (5.58-10.0) | 0.964 (0.934-2.20) | 9.92 (9.02-10.6) | 5.02 (4.23-5.09) |
| libfabric 1.17, `shm` | 0.862 (0.286-0.884) | 2.89 (2.36-3.90) | 0.667 (0.573-1.94) | 10.7 (9.42-11.2) | 4.86 (4.30-4.95) |
| Sennit's speed against the best | 0.58 | 0.94 | 0.62 | 0.78 | 0.83 |
| the same in another comparison, with the cores close | 0.38 | 0.55 | 0.22 | 0.72 | 0.83 |

A cache line took 229 ns between the cores (33-248). In the other comparison, made while an application ran on other cores, it
took 54 ns (43-250). That nearly trebled UCX's rate at 4 KB, to 2.78 M/s, and left Sennit's at 0.613; why is not known.

The second table is older, from the Intel machine, on the code of `f61a53a`: medians and ranges of 5 interleaved
runs. The virtual machine was busy (load average about 90), so every contender's main thread had real-time priority. That
also kept Sennit's progress thread, which wakes once a millisecond, off its core. A cache line took 65 ns between the cores
(47-172); the slow ends of the ranges are the moments when the cores were far apart or shared.

| | 8 B latency, µs | 8 B, M/s | 4 KB, M/s | 1 MiB, one buffer, GB/s | 1 MiB, 64 buffers, GB/s |
|---|---|---|---|---|---|
| Sennit | 0.432 (0.423-0.641) | 9.91 (7.19-9.98) | **2.31** (1.06-2.48) | 15.6 (13.1-15.9) | **8.98** (4.16-9.60) |
| UCX 1.13, `ucx_perftest` | 0.370 (0.356-1.02) | 6.84 (3.82-6.97) | 2.10 (0.819-2.34) | 16.1 (15.6-17.5) | |
| Open MPI 4.1.4 | 0.353 (0.334-0.772) | 13.2 (5.25-13.4) | 0.918 (0.903-0.932) | 16.7 (16.0-19.0) | 4.29 (3.64-8.75) |
| Open MPI over UCX | 0.404 (0.349-1.11) | 8.88 (3.54-9.46) | 2.03 (1.96-2.22) | 16.8 (14.8-17.6) | 3.95 (3.69-6.70) |
| libfabric 1.17, `shm` | 0.598 (0.574-1.17) | 2.58 (1.18-2.75) | 0.658 (0.322-0.710) | **17.2** (16.3-18.5) | 5.19 (3.67-7.65) |
| libfabric main (`af8ddbe92`), `shm` | **0.297** (0.278-0.676) | **14.7** (4.40-15.7) | 1.33 (0.563-1.41) | 16.8 (15.3-17.0) | 4.45 (3.66-8.15) |
| Sennit's speed against the best | 0.69 | 0.67 | 1.10 | 0.91 | 1.73 |

    sudo bench/run one-host --realtime --libfabric FOLDER_OF_ANOTHER_LIBFABRIC

There Sennit wins at 4 KB, and on large messages whose bytes are not already in the receiver's cache. It loses on 8-byte
messages, where the aim was to be level: every send waits for its delivery ACK (P1), while the rivals' small sends are done once
copied. It also loses a little when one unchanged buffer is sent again and again. The 8-byte rate is with `more` set on
all but the last post of a run; without, it was about 6.5 M/s.
