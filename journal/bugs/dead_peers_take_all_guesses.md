# Behind a long queue, the searches for a dead machine take all guesses

**How it showed.** Other traffic keeps a queue of 0.4 s in front of a machine. A process there waits for 64 peers on a machine that has died. Two seconds later it is cut off from a live peer, to which there are two detours.
Its send failed in two of four runs on real processes, and took 8.9 and 9.7 s in the others. With 8 dead peers one of four failed. Before [guesses were paced by the queue](slow_link_gives_up_live_peers.md) it took at most 5.6 s.

**Found by** [a reviewer](review-queues.md) of that fix.

**Cause.** Behind that queue a machine makes two or three guesses of each kind a second, and whichever search comes first gets them. The live peer's search was one of 65.

**Fix.** Where a queue sets the pace, and more than half of a process's several searches are for one machine, that machine is sent only half of the guesses. The total is as it was.
In six runs the send then took 4.6 to 5.5 s, while two of four failed without the fix. A lone search is not slowed, and nor are those of a hub, which are spread over many machines. So the gather of 8,000 strangers gives the same figures as before.

**Tests.** `CutBehindALongQueue.IsRoutedAroundWhileTheProcessesOfADeadMachineAreSought`, which the scenario `dead_peers_take_all_guesses` runs. On slow links with cuts or broken flows, 66 simulated jobs had about as many failures as before, and none failed that used to finish.

**Cost.** Behind a queue, the searches for a live machine's processes also get half as many guesses after their first 16 of each kind, if they are the majority. By reading, two dead machines can still use all guesses up between them.

**Attempts that failed.** A share of half for every machine (0e0aeee7) mended this case too, and was undone. The gather of 8,000 strangers at 150 µs in [overload_gives_up_live_peers](overload_gives_up_live_peers.md) then had 4 failures, and still had them
when a lone search was exempt. That case is [at its limit](strangers_overload_slow_root.md), so any change of its packets can tip it.
With a ration for each machine in place of the total, hundreds of senders to [a very slow root](outage_fails_very_slow_root.md) fail again. With twice the total, four ranks fail at 192 kbit/s.
