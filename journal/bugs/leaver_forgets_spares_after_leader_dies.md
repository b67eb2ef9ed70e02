# A leaver passes nothing to paused spares if the leader dies

**Found by** an independent test of 2399fb2c, made by a model. The bug is open.

**How it showed.** Two members got notice while both spares were paused for 4 s, and the leader was killed half way. The other member recovered and exited with 0, and the spares had no part of the checkpoint. That happened in 5 of 5 runs.

**Cause,** which is a guess. A leaver asks the leader once for its list of spares, and a new leader has none until they wake and enlist again.

**Why it stays.** No fix has been tried. [The fix for a paused spare](paused_spare_gets_no_bequest.md) covers only a leader that lives.

**Test.** The scenario of this name is expected to fail.
