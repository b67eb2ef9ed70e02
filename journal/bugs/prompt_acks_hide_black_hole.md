# Prompt ACKs hide a black hole

**Found by** `sennit sim faults --seed 2000731010268`, at e675577b. The bug is fixed. It came with 8a0b9ef7.

**How it showed.** A session's detour led through a relay that takes packets of only 1,200 bytes, and its peer was paused for 4.9 s. For the next 3.3 s the sender repeated packets of 1,472 bytes without shrinking them, and then failed with `path_drops_data`.

**Cause.** `BlackHoles::check` runs only when a session's timer is due, and `skip_needless_timers` passes over a busy session whose own deadlines lie ahead. Here each ACK showed the loss at once and drew the next retransmission, so no deadline came.

It was not rare. Staged between two processes, a sender that posted a message every 5 ms failed in all 18 settings without loss, at round trips from 50 µs to 10 ms, counting the worst of five seeds. With 5% loss it failed in 17 of 18.

**The fix.** A session whose retransmissions keep failing has its timer run, at the cost of a wake-up every 50 ms meanwhile. All those settings then shrink their packets within 0.35 s. A model that had not written it reviewed it.
That model guessed that shrunk packets would not grow back either, for the same reason. Staged, they grew back after 30 s, so nothing was changed for that.

**Test.** `BlackHole.IsFoundWithinASecondWhileMessagesKeepLeaving`, which fails without the fix.
