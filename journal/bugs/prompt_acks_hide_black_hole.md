# Prompt ACKs hide a black hole

**Found by** `sennit sim faults --seed 2000731010268`, at e675577b. The bug is open.

**How it showed.** A session's detour led through a relay that takes packets of only 1,200 bytes, and its peer was paused for 4.9 s. For the next 3.3 s the sender repeated packets of 1,472 bytes without shrinking them, and then failed with `path_drops_data`.

**Cause.** `BlackHoles::check` runs only when a session's timer is due, and `skip_needless_timers` passes over a busy session whose own deadlines lie ahead. Here each ACK showed the loss at once and drew the next retransmission, so no deadline came.

**The fix** is [a patch](../patches/black-hole-timer.patch) of one condition, with which the seed passes. It adds wake-ups under heavy loss, and so turns other seeds into other runs. The simulator's tests have not been run with it.
