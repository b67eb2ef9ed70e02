# The data path on an Intel Xeon

**The problem.** Nearly all tuning since [the cipher](aegis.md) was done on AMD, and no profile of that data path had been taken on Intel. Did anything run its slower code there, or suit only AMD?
**Sealing did.** With AVX-512 it was no faster than with AVX2. It now takes a third less time, which gains the night about 1% and the all-to-all about 3%. A Zen 3 gains nothing that shows. **No goal is met by this.**

## Method

"Intel" is six cores of a virtual Xeon (family 6, model 207) whose other cores were overloaded. It has no performance counters. "Zen 3" is a virtual machine of 32 cores that ran nothing else.
All builds had LTO and default settings, and the network is `clean`. For the trials, all ranks throw the same switches every ten steps of one run, or every two on crowded cores.
[The switches and their script](patches/intel-switches.patch) apply to f66b5452.

## The profiles

These are single runs of 80c194a9 on Intel. The cipher ran its code for VAES with AVX-512, and the C library its copy for AVX-512. Encrypted packets have no checksum.

| thousands of samples in 1,500 steps at 3 x 2 | night | `tcp;ofi_rxm` | all-to-all | `tcp;ofi_rxm` |
|---|---|---|---|---|
| sealing groups of four | 3.2 | | 4.6 | |
| opening them | 2.1 | | 2.9 | |
| taking packets in, with the copy to the buffer | 3.2 | | 3.2 | |
| the kernel's copy when sending | 1.2 | 2.4 | 1.5 | 2.8 |
| its copy when receiving | 3.0 | 6.2 | 3.8 | 5.5 |
| `memmove`, and Sennit's copy into shared memory | 3.8 | 2.7 | 2.9 | under 0.5 |
| the steps' time, s | 1.98 | 2.07 | 2.74 | 1.86 |

Sends of 1 MiB on one core took 565 ms for a GB, against 341 for Open MPI over TCP. The sender is the limit, as on AMD. It spent 57% in the kernel, 29% sealing, and 6% on headers and turns.
The kernel's largest items were zeroing new pages (12%) and its copy (8%). So with no cipher and no protocol at all, it would only just draw level.

## Two faults in sealing

- **Stores that miss the first cache.** A burst of 64 KB does not fit into it, and no body is aligned. Opening does not suffer, since it loads each line before it stores it.
  Sealing now prefetches the next group's packets. That costs no instruction, as it had been prefetching for opening's sake, from an address that was of no use to it.
- **A byte loop.** The partial block at a body's end was copied by `memcpy`. With our `-mmemcpy-strategy`, g++ 12 turns a short copy of variable size into a loop over bytes. That was a tenth of sealing's samples.
  The program has 605 such loops, string instructions included. No other had more than 16 of the night's 60,000 samples.

These are ns for a packet in a burst of 44, in a scratch program on Intel, as medians of 150 trials in turns. The two blocks of rows are from different runs, so compare within each.

| the source is in | the second cache | the third | memory |
|---|---|---|---|
| before | 170 | 213 | 213 |
| without the byte loop | 151 | 199 | 201 |
| with the prefetch | 127 | 186 | 188 |
| **with both** | **116** | **179** | **183** |
| AVX2, before; with both | 170; 151 | 215; 193 | 217; 196 |
| AES-NI, before; with both | 326; 323 | 346; 338 | 346; 340 |
| *another run:* with both | 113 | 175 | 177 |
| and the source is prefetched 8 KB further ahead | 112 | 169 | 171 |
| and in two streams | 114 | 168 | 170 |
| and only every other line of it | 113 | 215 | 218 |
| each lane takes a quarter of the burst, and prefetches 2 KB ahead | 121 | 171 | 173 |
| the same, leaving the source to the processor's prefetcher | 118 | 301 | 308 |

Beyond the second cache, one core reads only 8 to 10 GB/s here, whatever the pattern. Aligning the bodies as well took 94 ns to 88 in a quieter run, and was not built.

## What each change gains by itself

These are gains in per cent, as means of so many runs. Their errors are about 0.3, or 0.5 for the all-to-all. A switch that did nothing read 0.0 for the night and -0.1 for the all-to-all, in three of Intel's runs.

| | Intel, 3 x 2: night (5) | all-to-all (5) | Zen 3 (3): night, 4 x 2 | 3 x 8 | all-to-all | `phases` |
|---|---|---|---|---|---|---|
| **No byte loop** | +0.6 | +1.2 | 0.0 | +0.5 | 0.0 | +0.1 |
| **The prefetch** | +0.7 | +1.7 | +0.2 | +0.5 | +0.3 | +0.3 |
| Bytes are placed with aligned stores of 32, and not with stores of 16 | -0.1 | -1.3 | -0.7 | -1.0 | 0.0 | -0.1 |
| They are placed by `rep movsb` | +1.2 | -0.8 | -0.2 | -0.6 | -0.5 | 0.0 |
| `read_on`, which has 213 KB of code, is not flattened (2 runs on Intel) | 0.0 | 0.0 | +0.4 | -0.1 | -0.3 | +0.3 |
| Nor is `give_turn`, with 109 KB (likewise) | +0.8 | +1.0 | +0.4 | -0.5 | -0.5 | +0.4 |
| Nor is `serve`, with 73 KB (likewise) | -0.1 | -0.1 | 0.0 | -0.1 | +0.2 | -0.1 |

Only the first two were kept. In a scratch program, opening and placing a packet in cold memory took 224 ns, 207 with the wider stores, and 188 with `rep movsb` after each group of four.
The jobs did not follow that, and nothing promises that `rep movsb` stores each byte only once.

## Whole runs

These took turns, with none left out. A cell gives the median and range. **Only the cipher's own time on Intel stands clear of the noise,** so the gain in jobs rests on the switches above.

| | runs | before | after | Open MPI over TCP |
|---|---|---|---|---|
| Intel: `micro-cipher`, 44 packets, ns for each | 5 | 173 (169-181) | 118 (112-122) | |
| one packet | 5 | 228 (203-244) | 230 (215-256) | |
| sends of 1 MiB on one core, ms for a GB | 9 | 571 (513-613) | 544 (451-610) | 313 (288-368) |
| reads | 9 | 590 (518-637) | 537 (512-625) | 320 (310-369) |
| writes | 9 | 552 (498-663) | 504 (474-672) | 332 (324-377) |
| Zen 3: `micro-cipher`, 44 packets | 6 | 99.7 (98.6-109) | 97.7 (96.9-101) | |
| the night, 4 x 2, 1,000 steps, s | 6 | 1.18 (1.11-1.27) | 1.20 (1.17-1.30) | |
| the all-to-all | 6 | 1.45 (1.32-1.51) | 1.43 (1.38-1.50) | |
| sends of 1 MiB, two cores in all, four such at once | 24 | 579 (372-694) | 455 (341-638) | |

The last row falls into near and far cores, and shows only how often each came. arm64 was compiled, and not timed.

## Remembering a crowded core

[An earlier page](critical-path.md#remembering-a-crowded-core) left one variant open: a core counts as shared for eight times as long as an offer of over 0.5 ms took.
At 2 x 64 on four cores it gained 0.9 ± 0.4% in 24 runs on the Zen 3, and -0.3 ± 0.7% in three on Intel. The prefetch above, which has little to speed up there, read +1.0 in the same 24.
The spin that it would save is under 1.5% of that profile. So the 9 to 12% of the five earlier runs did not come back, and it stays out. Real machines, whose cores are partly idle, were not tried.

## What was not tried

- **A profile-guided build** [has been measured](cost-per-byte.md#what-failed), at 1 to 2% within the noise. That the layout of the three largest functions does not matter agrees with it.
- **Delivery ACKs for each pair of ranks.** Bundling them has gained nothing twice. [A mark in the ACK frame](waking-workers.md#what-did-not-gain) remains, but it moves P1 into the transport, which is no local change.
- **An idle core that answers for a rank that computes** [needs another lock](clean-network.md#idle-cores-and-fewer-takeovers) on every call, and was not begun so soon before a release. It remains the lever for `phases` and the stencil.

**The wrong guesses** were that 400 KB of flattened code would hurt a core with a small instruction cache, that several streams would read memory faster than one, and that `pause` would be far slower than the spin assumes. It took 20 ns.
