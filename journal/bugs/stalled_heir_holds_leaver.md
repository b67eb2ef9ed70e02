# Stalled heir holds leaver

**Found by** an independent test of 2429bcc2, made by a model. Another team's stalled disk keeps a team with notice in `resize` until the stall ends, so its files may not be passed on in time.

**Cause.** `Bequests::ask` has no deadline, and the machines that stay are served in turn.

**State.** It is open, and has no test. That commit stays, since without it the leaver's work is lost.
