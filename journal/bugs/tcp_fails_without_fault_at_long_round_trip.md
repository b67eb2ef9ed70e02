# Over `tcp`, busy pairs failed with no fault at a round trip of 1.5 s

**Found by** an independent test of 7b46d8f8, made by a model.

**How it showed.** Pairs kept 4 MB on their way in each direction, and 14 of 38 processes gave their peer up. Over `udp` none did.

**Cause,** by reading. [A watch over backlogs](tcp_backlog_gives_up_live_peers.md) reset connections that were only in slow start.

**Fix.** The watch was taken out. The tester's check then passed in both of its runs, but it can pass by luck.

**Test.** None. Probes still wait behind the data there, so a test that demands no failure might itself fail now and then.
