# Without `survive`, survivors got different `Recovery`s

**Found by** a tester of recoveries, which was a model. A second crash just after a recovery gave a paused rank other lists and epochs.

**Cause.** The bootstrap server answered with all that it knew when a rank asked.

**Fix.** It answers a recovering rank with what it knew when it counted the recovery.

**Test.** The scenario `plain_recover_gives_other_lists`.

**Cost.** None.
