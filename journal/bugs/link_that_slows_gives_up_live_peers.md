# A fast link that slows to 1 Mbit/s amid a transfer can fail a live peer

**Found by** a model that tested a7e0636c.

**How it showed.** Pairs exchanged 4 MB over `udp`. Their links then slowed, with queues of 200 KB, and 7 of 26 pairs failed within 30 s. None did at 2 Mbit/s, with a queue of 50 KB, or on a link that had always been slow.

**Cause.** The queue was still full after 14 s. By reading, the window shrinks only as bytes get through. At the resulting round trip of 3 s, two losses in a row use the deadline up.

**State.** It is open, and no fix was tried.

**Test.** The scenario of this name is an expected failure. Its links slow to 700 kbit/s, since 1 Mbit/s showed nothing in two runs on crowded cores.
