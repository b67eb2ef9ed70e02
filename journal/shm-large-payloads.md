# Shared memory: large payloads

**The problem.** The aim is 1.2 times the best rival's bandwidth at 1 MiB. The rivals all use cross-memory attach (one
copy, by the kernel); the first guess was that two pipelined copies would beat it. Both were built: copies in `2ecbf51`,
attach in `d6242ce`. Neither lost, so both stay.

## Two bare processes

GB/s, medians of 31 interleaved rounds on a shared virtual machine. Near: a cache line takes about 60 ns between the cores.

| 1 MiB from | attach | 16 blocks of 32 KiB | 16 of 64 KiB | `vmsplice` and `read` |
|---|---|---|---|---|
| one unchanged buffer, near | **16.2** | 13.1 | 14.6 | 17.1 |
| one unchanged buffer, probably far | **15.3** | | 9.0 | |
| one buffer, rewritten each time (the writing is included) | 7.1 | **10.7** | 11.0 | 6.6 |
| a 16 MiB region | 7.9 | **11.9** | 12.5 | 8.6 |

The usual benchmark sends one unchanged buffer, which stays in the *receiver's* cache, so attach never crosses between
cores. Programs send fresh bytes, and then two cores that copy at once win by half. Also tried: streaming stores (9.9),
`cldemote` (5.6), part attach and part copies (15.5 to 16.0). Pipes need a descriptor for each peer, for 5%.

## The night

CPU seconds for each GB, three runs each, `SENNIT_ATTACH=1` (then: always attach) against `0`, at `6a69728`:

| `sennit night` | attach | copies |
|---|---|---|
| 8 ranks on 8 cores | 0.58, 0.95, 0.89 | 0.84, 0.78, 0.90 |
| the same, `--step-bytes 8M` | 0.86, 0.88, 0.85 | 1.06, 1.00, 0.86 |
| 32 ranks on 2 cores | 1.73, 1.79, 1.72 | 1.74, 1.84, 1.68 |
| 16 ranks on 2 cores, `--step-bytes 8M` | 1.10, 1.03, 0.96 | 1.23, 1.08, 1.04 |

With no idle core to share the work, attach is level or up to a tenth cheaper.

## The choice: ask the clock

Neither size nor address tells whether a buffer was rewritten. So the reader times the way in use, tries the other for
4 MiB in every 196, and asks for copies when they save it a sixth or more (`c456e99`). `sennit bench bandwidth --sizes 1M`,
GB/s, medians and ranges of 4 runs, with cores that moved between near and far:

| | `--hot`: one buffer | 64 buffers |
|---|---|---|
| always attach | 13.5 (12.9-14.3) | 4.2 (3.4-4.8) |
| always copy | 7.7 (4.7-12.8) | 5.9 (4.1-8.5) |
| **timed** | 13.7 (12.8-14.8) | 6.0 (3.4-8.1) |

Letting a session hold 32 blocks, or making them 64 KiB, gave about 7.0 in the last column, within the noise; either leaves
less for the other 25 neighbours of a halo exchange. For whole blocks the claiming loop of [the rings](shm-rings.md) gave
13.7 where `memcpy` gave 10.8.

## What would give 1.2 times on one buffer

There we make the same system call as the rivals, so level is the most that it can give. Two things could do better, and
neither was built. The sender could write half with `process_vm_writev`; but paused just before that call, it would write
into a buffer whose receive has long failed. Or the library could allocate buffers in shared memory, where a plain copy
measured 26 GB/s; that is a new interface, and no comparison with programs that use `malloc`.

## The dip at 32 KB, and exchanges

A 32 KB ping-pong took three times as long as one of 64 KB, and two-way exchanges of 64 KB to 1 MiB ran at a quarter to a half of the
baselines' speed. There were three causes.

**The sender's copy is the dearer one.** Two bare threads on Intel, with 130 ns for a cache line, in µs:

| | 4 KB | 32 KB |
|---|---|---|
| writing a buffer that the other core has read: `memcpy` | 1.1 | 5.4 |
| the same with `prefetchw` 1 KB ahead; `prefetchw` alone | 0.96; 0.78 | 5.4; 4.9 |
| writing a buffer that is already this core's | 0.27 | 0.9 |
| reading it from the other core; with any of four kinds of prefetch | 0.8; 0.6 to 1.1 | 3.1; 3.0 to 4.1 |
| `process_vm_readv` of fresh bytes; of unchanged bytes | 1.4; 0.85 | 5.2; 2.2 |

Nearly all of the write is taking the lines back, and no way of copying avoids that. But it need not happen inside the send. An
endpoint that waits now prefetches its returned blocks for writing, 16 lines for each poll. Splitting a block into smaller pieces, so
that the two copies overlap, was the other design. It would gain as much in a ping-pong, but nothing in an exchange, where both cores
write at once; it was not built. With the prefetch switched off, a fresh 4 KB ping-pong on AMD took 2.39 and 2.36 µs in place of 2.05 and 1.95.
The first version gained nothing, because a session got its own block straight back and so never owned a second one to prefetch.

**Nothing up to 32 KB could go by a single copy.** Now each of three size classes from 8 KiB has a selector of its own.

**The selector timed only the receiver,** and gave two copies a fixed handicap of 1.2. With 1.7 it chose badly for fresh ping-pongs (0.76
to 0.83 of the baseline), and with any value for large exchanges (0.6 to 0.75). No constant can be right, since the sender's copy overlaps
with the receiver's in one case and not in the other. So the sender now puts its own time in the record. The receiver counts the larger
of the two, or their sum if the sender has a large transfer of its own to read just then. It compares medians of 16 payloads, which a lost
time slice does not move, and tries the loser again after a gap that doubles with each lost trial.

What it cannot see is that a single copy makes the *application's* next write to its buffer slow, for the same reason as above.
Checking the sender's incarnation in the same system call also costs 0.3 µs, which the baselines do not pay. A robust futex in shared memory
could replace that check, and would notice a death at once; it was not built.

## The night disagreed with the benchmarks

With all of that, the night on one host of 8 ranks got *slower*: 0.231 s (0.220-0.232) for 300 steps, against 0.213 (0.202-0.226) before and
0.199 (0.185-0.202) with `SENNIT_ATTACH=0`. The selector now saw the sender's cost of two copies, but still not the application's cost of
one, so it chose a single copy more often, for buffers that the night rewrites at every step.

That cost exists only if the buffer is written again, which the sender can see after all: it keeps a 16-bit fingerprint of the address and two
words of each large payload. It allows a single copy while most payloads repeat a fingerprint, and for 16 payloads after the bounce pool has run
out, which covers transfers too large for any cache and peers that are slow to read. The receiver's timing still has the last word. Unchanged
buffers are what the usual benchmarks send, and programs seldom do, so the sweep has both kinds.

The night's share of bytes that go by a single copy fell from 11-15% to 2-3% (five runs each). Its time with the veto has not been measured on an
idle machine. At 3 x 8 a single copy had made no difference: 0.724 s with it and 0.729 without.
