# Behind a long queue, the searches for a dead machine take all guesses

**How it showed.** Other traffic keeps a queue of 0.4 s in front of a machine. A process there waits for 64 peers on a machine that has died. Two seconds later it is cut off from a live peer, to which there are two detours.
Its send failed in two of four runs on real processes, and took 8.9 and 9.7 s in the others. With 8 dead peers one of four failed. Before [guesses were paced by the queue](slow_link_gives_up_live_peers.md) it took at most 5.6 s.

**Found by** [a reviewer](review-queues.md) of that fix.

**Cause.** Behind that queue a machine makes two or three guesses of each kind a second, and whichever search comes first gets them. The live peer's search was one of 65.

**It is open: a fix was undone.** Where a queue set the pace, no one machine was sent more than half of the guesses (0e0aeee7). In ten runs the send then took 5.2 to 6.3 s. But the gather of 8,000 strangers at 150 µs in
[overload_gives_up_live_peers](overload_gives_up_live_peers.md) then had 4 failures, and still had them when a lone search was exempt. That case is at its limit with or without this fix: 2 of 16 network seeds fail either way, and the test's own seed is among them only with it.
So the fix can come back once [that limit](strangers_overload_slow_root.md) has been moved.

**Test.** `tests/bugs/dead_peers_take_all_guesses`, an expected failure.

**Attempts that failed.** With a ration for each machine in place of the total, hundreds of senders to [a very slow root](outage_fails_very_slow_root.md) fail again. With twice the total, four ranks fail at 192 kbit/s.
