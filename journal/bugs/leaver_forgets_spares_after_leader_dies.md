# A leaver passed nothing to paused spares if the leader died

**Found by** an independent test of 2399fb2c, made by a model.

**How it showed.** Two members got notice while both spares were paused for 4 s, and the leader was killed half way. The other member recovered and exited with 0, and the spares had no part of the checkpoint. That happened in 5 of 5 runs.

**Cause.** A leaver asked the leader once for its list of spares, and a new leader has none until they wake and enlist again. Finding no heir counted as success.

**Fix.** A leaver asks again until the new leader has had a peer timeout to hear of the spares. Without an heir it says to keep its disk. See [the rule](../leavers-evidence.md).

**Test.** The scenario of this name.
