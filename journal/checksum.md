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
