# A fast link that slows to 1 Mbit/s amid a transfer can fail a live peer

**Found by** a model that tested a7e0636c.

**How it showed.** Pairs exchanged 4 MB over `udp`. Their links then slowed, with queues of 200 KB, and 7 of 26 pairs failed within 30 s. None did at 2 Mbit/s, with a queue of 50 KB, or on a link that had always been slow.

**Cause.** One or two megabytes were lost when the link slowed. Their retransmissions need no grant, so the shrinking window, which was the first suspect, did not touch them. Their own budget gains two bytes for each that is delivered.
So the link was offered twice its rate until all were repaired. At the resulting round trip of up to 4.7 s, two losses of the oldest packet used the deadline up.

**Fix.** Nothing replaces what has come through a queue that is far too long. That rule of the window now holds for retransmissions too: they earn no budget then, and once it is spent only the oldest bytes are repeated.
At 700 kbit/s, 10 of 16 pairs failed before, and none of 407 after.

**Tests.** `Repairs.LetALongQueueDrainExceptForTheOldestBytes`, and the scenario of this name. Its links slow to 700 kbit/s, since 1 Mbit/s showed nothing in two runs on crowded cores.

With 112 labs on four cores, one pair once failed to meet before its link slowed. One end had probably started over 8.5 s after the other: gaps of 4.2 s were then measured. The two ends now begin together.

**The fix is undone, and the bug is open.** With cb4a676d, `readers_fill_owners_memory` ran out of its 300 s in both full runs of the tests, on loaded cores. On quiet ones it took 54 s, as without. That the fix was the cause is not proven.
