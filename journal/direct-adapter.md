# The emulated adapter

**The problem.** `direct` must be as unforgiving as hardware (small rings, keys, drops), yet reach 70% of `udp`'s
bandwidth, and its device is a thread that competes with the ranks for cores.

## What a descriptor holds

With one packet to a descriptor, a ring of 64 would hold 92 KB, and the device would make a system call for each packet.
That was not built: the kernel's figures for small bursts and for no merging (journal/kernel-udp.md) rule it out. Real
adapters met the same problem, and the emulation copies their answers.

- A send descriptor is a gather list that the device segments, up to 64 KB.
- A receive buffer is a striding one: 256 KiB that takes arrival after arrival at multiples of 512 bytes, and is
  returned once less than 64 KiB is left. The driver posts one for every 8 ring entries: 2 MiB by default, which it
  declares as 1.26 MiB of `receive_bytes`, and 512 KiB with a ring of 8, declared as 184 KiB.
- So the receive *completion* ring is not 64 deep but 48 times that, one entry for each arrival. When it is full,
  packets are dropped too.

Keys are checked when the device comes to use a buffer, not when it is posted, since a buffer deregistered in between
must be refused. The device holds the key table's lock while it touches memory, so deregistering is a fence.
Registration burns 20 µs and 50 ns a page. That is a stand-in of the right order, not a measurement of any adapter.

## When the device sleeps

Three policies, one constant apart, taking turns on a busy machine. Medians and ranges.

| after its last work, the device | 8 B one way, µs (7 runs) | 1 MiB, GB/s (11 runs) | night, 8 ranks on one core, s (3 runs) |
|---|---|---|---|
| sleeps at once | 55.6 (48.3-65.7) | 2.10 (1.47-3.40) | 0.98 (0.97-1.01) |
| always spins for 40 µs | 6.7 (6.3-8.8) | 3.34 (2.22-3.78) | 1.41 (1.41-1.41) |
| spins, but half as often after each spin that found nothing (chosen) | 7.0 (5.3-8.3) | 3.04 (1.72-3.70) | 0.99 (0.95-0.99) |
| `udp`, for comparison | 6.0 (4.2-6.6) | 2.39 (2.13-2.45) | 0.64 (0.62-0.67) |

The commands: `sennit bench latency --sizes 8` and `bandwidth --sizes 1M` on netlab's `clean`, and
`taskset -c 27 sennit run -n 8 --providers direct -- sennit night --steps 50`.

On a shared core a spin keeps away the very thread that would bring work, so it fails, and spins fall to one in 128
sleeps. On a free core the first success restores them. It needs no count of cores, which containers get wrong.

`direct` streams faster than `udp` only because it has a second thread, and so a second core, to run the kernel's half.
Given one core it is 1.5 times slower.

## A starved device

In a run of `bench/run two-hosts` at a load average of 60 to 390 on 32 cores, `direct` reached 118% of `udp`'s 1 MiB
bandwidth on `clean` and 77% on `wire`, but only 38% on `lossy`. We suspected that repairs waited behind a deep send
ring, or that two sleeping devices kept each other's spins failing. Neither held. At real-time priority (`chrt -f 1`,
7 runs each, GB/s) the gap closed, and neither remedy moved it:

| | lossy | wire |
|---|---|---|
| `udp` | 0.96 (0.66-1.02) | 1.16 (0.89-1.21) |
| `direct` | 0.84 (0.63-1.00) | 1.05 (0.80-1.20) |
| spinning for 150 µs | 0.91 (0.61-0.98) | 0.99 (0.77-1.20) |
| the same, and at most 4 bursts posted | 0.87 (0.69-1.01) | 1.01 (0.71-1.28) |

So the likely cause is that every repair waits for four threads to be scheduled instead of two, which hardware would not.
