# Encryption in place of the copy and the checksum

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
