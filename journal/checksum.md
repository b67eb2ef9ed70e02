# The checksum's real cost was the instruction after it

**The problem.** In the first profile of the night on `clean`, the CRC took 7% of all samples, and two trivial functions
took 3% each. Both were the first code to run after the CRC.

**The cause.** ISA-L 2.30's 512-bit routine returns without `vzeroupper`, so the next SSE instruction stalls.

| one 1,472-byte packet, then some floating point | ns |
|---|---|
| ISA-L as it is | 225 |
| ISA-L, then `vzeroupper` | 34 |
| our own folding | 58 |
| `memcpy`, then ISA-L and `vzeroupper` | 72 |
| our own folding, copying as it sums | 62 |

**The choice.** ISA-L and one instruction. Checksumming while copying was built (e2b0d3a) and removed: it saves 10 ns a packet
when sending, 5 µs of a step of 1,000, for 120 lines that serve one kind of processor. The guess that the second pass over
the bytes would matter was wrong; they are in the first-level cache by then.

## Copying while summing, a second time

That last guess was wrong too, because it came from a loop over one packet. In a real stream a burst's 64 KB of staging
does not fit the first-level cache, and the checksum waits for the copy's stores. A sender's profile showed 15% in the
CRC and 7% in `memcpy`, from a hot buffer. Folding while copying, into staging that starts on a cache line, takes 14% for both.

`sennit bench` between two netlab hosts on `clean`, builds taking turns. The first four rows are from a quiet AMD
machine. The columns add up: the changes of [two-hosts.md](two-hosts.md), then these.

| | before | whole program | sending (7c0cb1a) | and receiving (6aab9c1) |
|---|---|---|---|---|
| the night, 4x2, s (9 runs) | 0.624 (0.575-0.714) | 0.582 (0.546-0.655) | **0.552** (0.539-0.612) | 0.567 (0.561-0.632) |
| 1 MiB `--hot`, both ranks on one core, GB/s (5) | 1.86 (1.40-1.91) | 2.00 (1.93-2.08) | **2.04** (2.00-2.06) | 1.95 (1.91-2.00) |
| the same on two cores (5) | 2.23 (2.03-2.31) | 2.24 (2.16-2.36) | **2.41** (2.20-2.46) | 2.32 (2.29-2.41) |
| 1 MiB through 64 MiB (5) | 2.20 (2.08-2.77) | 2.09 (1.50-2.61) | 2.22 (2.17-2.62) | **2.76** (2.26-2.97) |
| a busy Intel machine, one core, `--hot` (7) | | | 2.74 (2.61-2.79) | 2.75 (2.72-2.81) |
| the same through 64 MiB (7) | | | 1.92 (1.87-1.95) | 1.93 (1.92-1.97) |

On the Intel machine, with two cores, all of it together took 1 MiB sends from 3.07 (2.79-3.18) to 3.45 (3.18-3.57) GB/s, and
4 KiB messages from 0.795 to 0.901 million a second.

**Kept:** the sender's half (`wire/folding.cpp`). It also sums small packets without wide registers. Other processors still
use ISA-L. **Removed** (eb14585): the receiver's half, which copied a packet into its receive before the sum was known. It won
only the noisiest row, and without it no unverified byte of a datagram ever reaches a user's buffer. **No gain:** prefetching
inside the folding loop instead of ahead of it. A cold stream is bound by what one core can fetch from memory.
