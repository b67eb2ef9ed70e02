# Encryption in place of the copy and the checksum

AES-GCM is no longer the default cipher: [aegis.md](aegis.md) says why, and reverses the decision below to have none of our own.

**The problem.** With `SENNIT_ENCRYPT=1` the night on `clean` took 1.9 times as long. A rank encrypts and decrypts 750 KB in each step.
OpenSSL 3.0 has no GCM for the vector AES instructions, its three calls for each packet cost 270 ns before the first byte, and
the payload was copied into the packet first.

| option | |
|---|---|
| A newer OpenSSL | 3.1 has the 512-bit code, but Debian 12 does not, and the cost of each call stays. |
| Intel's IPsec library | Debian 12's 1.3 uses vector AES only with AVX-512, which the AMD machines that we measure on lack. |
| One tag for a burst | A lost packet would take the whole burst with it. |
| Our own kernel, since removed | 200 lines for both register widths. AES and GHASH are single instructions, so it is constant-time by construction, and a test compares it with OpenSSL at every size up to 2,000 bytes. |

One packet on a Sapphire Rapids core, in ns: the best of 3,000 bursts of 44, encrypting from one buffer into another, and decrypting in place.

| | 60 bytes | 1,424 bytes |
|---|---|---|
| OpenSSL 3.0, with the copy | 288; 265 | 542; 514 |
| 256-bit registers | 39; 39 | 212; 191 |
| 512-bit registers | 23; 21 | 163; 135 |

Hashing one chunk between the AES rounds of the next then took encryption from 182 to 156 ns with 256-bit registers, and from 136 to 127 with 512 (in one run, on a quieter machine).

A packet that is one piece of a message is encrypted on its way from the application's buffer, so the cipher replaces the copy and the
checksum. The wire did not change. Once a packet cost 150 ns, deriving the key again at each change of peer (400 ns) was no longer small, so
64 expanded keys are cached, in 40 KB. The receiver still decrypts in its own buffer and then copies, so that no unverified byte reaches the application.

## Users should not have to trust our cipher

The kernel was fast, and equal to OpenSSL in every test. But it was 330 lines of cryptography that nobody else reviews or mends, so it is gone: its last
change was b68cd00. ipsec-mb does the work where it is installed, and OpenSSL elsewhere. ipsec-mb is 12 MB, so it is loaded at run time, and only
by a process that encrypts. The payload is copied first again, since neither library promises to read a changing source only once.

Sealing and opening one packet, in ns, on an AMD core with AVX-512: three alternating runs of `micro-cipher`, with other cores busy.

| | 100 bytes | 1,472 bytes | 1,472 bytes, and deriving its key |
|---|---|---|---|
| our own kernel | 84-92 | 270-405 | 778-949 |
| ipsec-mb 1.3 | 116-123 | 275-326 | 606-905 |
| OpenSSL 3.0 | 540-878 | 1,238-2,068 | 2,049-2,416 |

So with ipsec-mb a full packet costs the same and a small one 30 ns more. Without it, encryption costs five times as much. On a processor
without AVX-512, an earlier trial had ipsec-mb at 635 ns against our 371.

## Prefetching the source

On AMD processors without AVX-512 the encrypted night became 21 to 25% slower. We do call ipsec-mb's best function there: version 1.3 has AES-GCM for SSE, AVX, AVX2 and
AVX-512, and vector AES only for the last. But our own kernel had also prefetched the next page of its source, and that was lost with it. Now the source is prefetched between
a packet's copy and its encryption. These are seconds at 4 x 2 on `clean`, from `bench/run compare` with the variants of one build taking turns.

| | runs | no prefetch | prefetch | no prefetch and no copy | our own kernel |
|---|---|---|---|---|---|
| idle AMD: the night, 400 steps | 7 | 0.941 (0.816-1.00) | 0.881 (0.823-0.952) | 0.869 (0.828-0.934) | 0.758 (0.708-0.792) |
| the same, in a second session | 17 | 0.834 (0.667-0.922) | 0.782 (0.658-0.896) | 0.817 (0.687-0.927) | |
| idle AMD: the all-to-all, 300 steps | 5 | 0.857 (0.826-0.943) | 0.832 (0.789-0.923) | | |
| the same, in a second session | 13 | 0.937 (0.819-1.04) | 0.912 (0.782-0.984) | | |
| busy Intel: the night, 200 steps | 41 | 0.215 (0.196-0.301) | 0.221 (0.194-0.307) | | |
| the same again | 51 | 0.211 (0.197-0.252) | 0.208 (0.199-0.239) | | |
| busy Intel: the all-to-all, 200 steps | 51 | 0.380 (0.273-0.440) | 0.373 (0.262-0.431) | | |

The ranges overlap, but in both sessions on AMD the night's median fell by 6% and the all-to-all's by 3%. A 1 MiB stream there did not change (1.30 GB/s), and neither did
Intel. An earlier run on Intel, overloaded so that times varied fivefold, had the night 10% slower with the prefetch. The copy stays: encrypting straight from the
application's buffer gained the night no more, though it took the stream to 1.45 GB/s, and it would rely on a promise that the library does not make.
