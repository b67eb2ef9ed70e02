# Two hosts

The present figures are in [docs/performance.md](../docs/performance.md), and those of version 0.1 in [first-version.md](first-version.md#two-hosts). The earliest are at the end of this page.

## Where a small message's time goes

The profile was flat: no function of ours had more than 2%. So a preloaded `syscall` read the cycle counter around each
system call of a pinned rank in `sennit bench latency --sizes 8`. Medians in ns, on an Intel machine whose floor was 2,990:

| | one way | the `recvmsg` that succeeds | from there to `sendto` | an empty poll, ours + the kernel's |
|---|---|---|---|---|
| at first | 4,230 | 790 | 950 | 123 + 208 |
| link-time optimisation | 4,130 | 800 | 850 | 103 + 206 |
| entry points flattened, but session ids had become keyed hashes | 4,200 | 830 | 860 | 102 + 210 |
| ids kept in the link, one clock read for an arrival, no `rep stos` (7b6c05d) | 4,150-4,240 | 830 | 770-840 | 101 + 207 |

Paired runs gave 5% in all, there and on an AMD machine, and the night gained 7% ([checksum.md](checksum.md)). Marks
inside the turn found no lump: about 140 ns to deliver two records, 110 to pull two, 90 to build the packet, 80 for the clock
and the pass that ends the wait, and 20 to 70 for each of ten other steps.

**The target of 1.2 times the floor is out of reach of this design.** It allows 600 ns, of which the unconnected socket,
the source address and the time stamp take 400 ([kernel-udp.md](kernel-udp.md)). On the AMD machine, where 7,570 ns met a floor of
4,950, our turn was 1,090 ns, so the kernel's share of the excess was the larger one. The ratio also depends on where the
virtual cores lie: when they were far apart on the Intel machine, one run gave 5,940 against 5,200.

## What else was tried

| idea | result | |
|---|---|---|
| Send after 32 posts that say `more`, so that both sides work at once (4bb8529) | 8 bytes, window 64: 3.33 to 3.78 million a second on `clean`, 2.39 to 2.83 on `wire` (9 runs). Before, each side idled while the other worked. | kept |
| Spin with `MSG_PEEK`, and free the packet after replying | 1.3% of latency (15 pairs), for a system call more | dropped |
| Let the progress thread spin for 100 µs between bursts | Overlap of 64 MiB: sends 95% to 96%, writes 92% to 95% (5 runs, ranges overlapping) | dropped |
| Avoid short bursts | Nothing to avoid: 33,010 of a stream's 33,051 sends were full bursts. Reads are the same. | |
| A progress thread that carries bulk on a spare core; huge pages for staging | Not built. The first would cost the night CPU, where every core has a rank. | |

Link-time optimisation had one trap. An archive of objects that hold both kinds of code is indexed by the symbols of the
unoptimised kind, and a plain link then loads members twice: see `packaging/cmake/WholeProgram.cmake`.

## The first figures

`bench/run two-hosts -n PROFILE -r 5 -c limits sennit sennit:SENNIT_PROVIDERS=direct rivals` at commit a02ecb9, the three
profiles at once under `nice -n -15`, on a 32-core virtual machine whose load average was 60 to 390. The ranges show it;
repeat this on a quiet machine before quoting it. Ratios are of medians, so for times lower is better.

What they show: Sennit leads in small messages and in tails under loss. It misses the latency target of 1.2 times the
floor (1.44 times even when pinned: journal/kernel-udp.md), and its 99th percentile without loss is worse than the rivals',
which never sleep. In bulk it is at the floor for checked UDP, but on `clean` TCP is well above that floor: it neither
checksums nor copies in user space.

**clean**, 5 rounds

| | 8 B one way, µs | its p99, µs | fetch-add, µs | 8 B, M/s | 4 KiB, M/s | 1 MiB send, GB/s | read, GB/s | write, GB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| limits | 2.87 (2.81-3.38) | - | 5.73 (5.62-6.75) | - | - | 2.27 (2.10-2.33) | 2.27 (2.10-2.33) | 2.27 (2.10-2.33) |
| sennit | 5.33 (4.35-8.37) | 38.4 (18.0-54.2) | 12.6 (7.90-31.7) | 2.15 (1.80-2.57) | 0.617 (0.509-0.798) | 2.60 (1.63-2.83) | 1.99 (1.91-2.48) | 2.61 (2.35-2.83) |
| direct | 6.36 (5.84-49.7) | 148 (49.0-216) | 17.5 (10.7-74.3) | 0.984 (0.470-2.12) | 0.571 (0.149-0.708) | 3.08 (0.699-3.59) | 2.33 (0.801-3.29) | 1.97 (1.01-3.29) |
| mpi-tcp | 6.09 (4.91-6.31) | 11.5 (7.21-12.1) | 12.1 (10.2-13.7) | 0.258 (0.183-0.292) | 0.168 (0.129-0.200) | 3.61 (2.94-4.64) | 3.64 (2.12-4.50) | 3.45 (2.86-4.50) |
| mpi-ucx | 5.61 (4.99-5.98) | 9.54 (7.73-24.5) | 36.0 (34.0-45.2) | 0.255 (0.250-0.306) | 0.182 (0.127-0.197) | 3.67 (3.02-3.96) | 3.44 (2.02-3.66) | 3.38 (2.61-3.69) |
| ofi-rxm | 6.29 (5.56-9.87) | 20.4 (10.4-33.9) | 12.3 (11.6-13.6) | 0.223 (0.135-0.333) | 0.141 (0.106-0.318) | 3.53 (2.26-4.18) | 3.87 (2.19-4.21) | 4.22 (3.04-4.66) |
| sennit / floor | 1.86x | - | 2.20x | - | - | 1.15x | 0.88x | 1.15x |
| sennit / best rival | 0.95x | 4.03x | 1.04x | 8.31x | 3.39x | 0.71x | 0.51x | 0.62x |
| direct / floor | 2.22x | - | 3.06x | - | - | 1.36x | 1.03x | 0.87x |
| direct / best rival | 1.13x | 15.53x | 1.45x | 3.81x | 3.13x | 0.84x | 0.60x | 0.47x |

**wire**, 5 rounds

| | 8 B one way, µs | its p99, µs | fetch-add, µs | 8 B, M/s | 4 KiB, M/s | 1 MiB send, GB/s | read, GB/s | write, GB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| limits | 3.74 (3.32-6.27) | - | 7.47 (6.63-12.5) | - | - | 0.822 (0.741-0.890) | 0.822 (0.741-0.890) | 0.822 (0.741-0.890) |
| sennit | 5.90 (4.68-14.0) | 18.4 (6.71-47.8) | 12.6 (8.93-32.3) | 2.23 (1.23-2.43) | 0.262 (0.245-0.298) | 0.814 (0.774-1.19) | 1.00 (0.710-1.17) | 1.07 (0.655-1.18) |
| direct | 9.23 (6.56-52.4) | 68.2 (26.5-276) | 49.7 (13.1-119) | 0.707 (0.446-1.55) | 0.170 (0.0698-0.244) | 0.629 (0.467-0.910) | 0.601 (0.531-0.827) | 0.863 (0.537-1.02) |
| mpi-tcp | 6.46 (5.75-7.14) | 12.8 (10.8-14.8) | 13.4 (11.3-20.6) | 0.211 (0.180-0.253) | 0.0870 (0.0612-0.130) | 1.16 (0.695-1.21) | 0.919 (0.792-1.13) | 0.984 (0.889-1.15) |
| mpi-ucx | 6.20 (5.11-9.65) | 12.0 (9.12-22.8) | 43.5 (36.9-45.6) | 0.232 (0.191-0.313) | 0.127 (0.0918-0.132) | 1.11 (0.806-1.30) | 1.20 (0.816-1.23) | 1.05 (0.790-1.23) |
| ofi-rxm | 6.91 (6.04-7.91) | 18.4 (10.5-32.5) | 14.0 (12.1-20.9) | 0.200 (0.186-0.270) | 0.0885 (0.0809-0.125) | 0.906 (0.850-1.20) | 0.932 (0.768-1.13) | 0.874 (0.788-1.05) |
| sennit / floor | 1.58x | - | 1.69x | - | - | 0.99x | 1.22x | 1.30x |
| sennit / best rival | 0.95x | 1.53x | 0.95x | 9.59x | 2.07x | 0.70x | 0.84x | 1.02x |
| direct / floor | 2.47x | - | 6.65x | - | - | 0.77x | 0.73x | 1.05x |
| direct / best rival | 1.49x | 5.67x | 3.72x | 3.05x | 1.34x | 0.54x | 0.50x | 0.82x |

**lossy**, 5 rounds

| | 8 B one way, µs | its p99, µs | fetch-add, µs | 8 B, M/s | 4 KiB, M/s | 1 MiB send, GB/s | read, GB/s | write, GB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| limits | - | - | - | - | - | 0.678 (0.576-0.751) | 0.678 (0.576-0.751) | 0.678 (0.576-0.751) |
| sennit | 7.07 (4.60-7.73) | 32.1 (27.4-269) | 13.3 (9.08-41.9) | 1.74 (1.26-1.91) | 0.206 (0.0999-0.261) | 1.01 (0.757-1.05) | 0.782 (0.186-0.812) | 0.826 (0.392-0.985) |
| direct | 7.99 (6.71-53.4) | 56.8 (46.7-1167) | 17.2 (14.7-112) | 0.644 (0.415-1.61) | 0.137 (0.0392-0.207) | 0.381 (0.216-0.682) | 0.298 (0.0753-0.453) | 0.410 (0.232-0.508) |
| mpi-tcp | 6.65 (6.38-7.98) | 5878 (25.1-7694) | 13.7 (11.3-15.3) | 0.697 (0.297-1.10) | 0.114 (0.0899-0.130) | 0.489 (0.448-0.645) | 0.566 (0.493-0.634) | 0.456 (0.407-0.547) |
| mpi-ucx | 6.05 (5.26-6.21) | 5928 (5678-7658) | 51.7 (38.3-64.8) | 0.815 (0.540-1.57) | 0.106 (0.0982-0.121) | 0.664 (0.500-0.823) | 0.740 (0.491-0.791) | 0.556 (0.505-0.785) |
| ofi-rxm | 7.77 (6.66-11.6) | 5764 (5465-5941) | 14.9 (12.2-17.2) | 0.571 (0.513-0.950) | 0.111 (0.0806-0.131) | 0.562 (0.476-0.611) | 0.529 (0.437-0.648) | 0.582 (0.463-0.637) |
| sennit / floor | - | - | - | - | - | 1.49x | 1.15x | 1.22x |
| sennit / best rival | 1.17x | 0.01x | 0.97x | 2.14x | 1.81x | 1.52x | 1.06x | 1.42x |
| direct / floor | - | - | - | - | - | 0.56x | 0.44x | 0.60x |
| direct / best rival | 1.32x | 0.01x | 1.26x | 0.79x | 1.20x | 0.57x | 0.40x | 0.70x |

**Overlap**, `sennit bench overlap --sizes 64M` on `clean` under the same load, 5 runs each: sends 86% (78-96), reads 88%
(82-100), writes 89% (66-99). One earlier run of sends, at a load average of 13, gave 99.8%.
