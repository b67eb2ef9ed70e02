# One host, end to end

**The aim:** level with the best of UCX, Open MPI and libfabric on 8-byte latency and on 8-byte and 4 KB rates.
[The result](first-version.md#one-host): on Intel, ahead at 4 KB and two thirds of the best at 8 bytes; on AMD, behind in every test.

[The lean local path](local-path.md) came later, and has today's figures.

## Measuring on a busy virtual machine

The same binary gave 0.44 or 0.62 µs as the host moved the cores, and 9 or 5 M/s, probably as their other hardware threads
idled or worked. So `bench/run one-host` probes the cache line around each run, and can discard runs by it. Plain `chrt -f`
misleads: threads inherit it, so UCX hung, and our progress thread, which then ran only when the caller yielded, made the core look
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

[first-version.md](first-version.md#one-host) has the earlier tables, from runs that did not take turns.

## Reading ahead only when behind

In a stream of 8 bytes, the wait for the next frame's line is a sixth of the receiver's time, and no other function has a tenth.
The commit "Prefetch the next frames while the reader is behind" fetched three lines ahead from the second frame of a slice on. In nine
alternating runs of `sennit bench rate --hot --spin` on a busy machine, the median was 5.3 against 5.8 M/s, and with `--no-more` 6.0
against 7.5. It was reverted.
