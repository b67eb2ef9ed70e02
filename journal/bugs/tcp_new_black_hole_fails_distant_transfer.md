# Over `tcp`, a distant path that begins to drop large packets can fail busy pairs

**Found by** an independent test of 7b46d8f8, made by a model. The bug is open.

**How it showed.** At a round trip of 200 ms, a switch's port went from 9,000 to 1,500 bytes amid a transfer. That failed 26 of 30 processes, and 6 of 24 on a86206d6. Over `udp` none failed.

**Cause,** by reading. The connection that replaces the stalled one has segments of 536 bytes and is in slow start, and the probes wait behind its data. [A watch over backlogs](tcp_backlog_gives_up_live_peers.md) made that worse, by going back to full segments.

**What was done.** That watch was taken out. The tester's check then failed 4 of 16 processes.

**Test.** The scenario of this name, which is expected to fail. At 091e0f89 its trial missed the bug in 9 of 13 tries. It demands eight good ones, so about one run in 20 still shows nothing.
At round trips of 300 to 500 ms, 5 of 5 trials showed it, and the controls passed at 500 ms. So it now has one trial at each of five round trips, the first of which is the original. Another model checked that.
