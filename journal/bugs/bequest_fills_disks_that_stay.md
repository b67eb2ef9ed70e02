# Bequest fills disks that stay

**Found by** an independent test of 2429bcc2, made by a model. The files of a team that leaves can fill the disks that stay, so that later writes there fail.

**Cause.** `take_bequest` keeps no room for the receiver's next write.

**State.** It is open, and has no test. That commit stays, since without it the leaver's work is lost.
