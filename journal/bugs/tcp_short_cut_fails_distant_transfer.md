# Over `tcp`, a short cut can fail busy pairs that are far apart

**Found by** an independent test of 7b46d8f8, made by a model. The bug is open.

**How it showed.** At a round trip of 400 ms, a cut of 4 s failed 46 of 72 processes that kept 4 MB on their way. On a86206d6 it failed 5 of 72, and over `udp` none.

**Cause,** by reading. After the cut, the fresh connection is in slow start. It is given all retransmissions, and the probes wait behind them. [A watch over backlogs](tcp_backlog_gives_up_live_peers.md) made that worse by resetting the connection.

**What was done.** That watch was taken out. The tester's check then failed none of 24 processes, in one run. The same went for its check of a round trip of 1.5 s without a fault, which had failed 14 of 38. The wait behind the data remains.

**Test.** The scenario of this name is an expected failure. At a round trip of 400 ms it often passed, so it now has up to three trials at 0.8 to 1 s, with a cut of 4.7 s.
