# Over `tcp`, heavy loss or a link that slows down fails live peers

**Found by** a model that tested a7e0636c.

**How it showed.** Twelve pairs exchanged 1 MB under cubic. At 20% loss, 16 to 19 of the 24 processes gave their peer up within 20 s, and 12 did when the link slowed to 10 Mbit/s. Nothing failed at 12% loss, or over `udp`.

**Cause.** TCP hides loss, so Sennit's window stays large, and up to 2 MiB wait beyond the socket's own buffer. Probes and their answers wait behind that for over 8.5 s. The connection still moves, so it is not replaced.

**An attempt that was undone.** In 26139f96, a connection was replaced once its backlog was older than the limit on a stall and a round trip. These are the failed processes of 24 in 25 s, on crowded cores, with one figure for each run.

| attempt | 20% loss | slowed to 10 Mbit/s |
|---|---|---|
| none | 22 | 16 |
| twice that limit | 8 | 4, 6 |
| that limit | 4, 0, 2 | 0, 0 |
| the same, but only for a backlog of over 128 KB | 2 | 0, 2 |

Under loss, the pairs also finish twice as many exchanges. Nothing failed at 15%. Without the 128 KB, a link of 256 kbit/s lost a third of its speed. A round trip of 300 ms lost none.

It also reset sound connections that were only in slow start, so that [a short cut](tcp_short_cut_fails_distant_transfer.md) failed nine times as many distant pairs, and [a new black hole](tcp_new_black_hole_fails_distant_transfer.md) three times as many. Those faults are more ordinary than 20% loss, and its 128 KB had been fitted, so it was taken out.

**Why it did not fully work.** Retransmissions fill the fresh connection again, and the probe behind them is dropped with it. Under loss, each lost SYN also costs a second. A fresh connection could take only as much as the last one delivered, which was not built.

**Test.** The scenario of this name is an expected failure.
