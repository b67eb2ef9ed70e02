# After an upgrade, a folder with a replaced layer was refused

**Found by** an independent test of 7b46d8f8, made by a model. A loop that c69290e7 had begun did `state.best = deepcopy(model)`. The first job after the upgrade ran, but one kill ended it, and every later job got a `TypeError`.

**Cause.** An older commit itself becomes [the first state](../before-the-loop.md). A replaced module's parameters are new objects there, which a commit does not name. The check for layers that a later job has added took them for such layers.

**Fix.** If the first state does not name a module or a parameter, the check loads that state, and refuses only what is then missing. Nothing is written differently, so folders that were refused open again.

**Tests.** The scenario of this name. `resume_drops_added_state` has the refusal.
