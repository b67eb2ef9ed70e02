# An outage of a second stopped all large messages to a machine

**Found by** an independent test of c69290e7, made by a model.

**How it showed.** After a sender to 64 processes was cut off for 1 s, no large message reached their machine for 12 to 32 s.

**Cause.** Each process charged all its lost packets to the shared grant clock, while the window that pays for them collapsed.

**Fix.** What takes the link without a ticket is kept as a separate debt. That never exceeds the present window, or the first window if that is larger.

**Test.** `MachinePacer.TheLossesOfAnOutageStopNobodyForLong`, and the scenario of this name.
