# Before the loop, a value that a model shared was stale

**Found by** a model that tested the fixes of `survive`. A dictionary of `State` was also a model's configuration. After one kill, `train` read its first contents beside the commit's step, with no error.

**Cause.** Since 3f870c71, all that a model, optimizer or scheduler reaches was [taken back to the beginning](../before-the-loop.md).

**Fix.** What the state also had outside those stayed the commit's. On [the one path](../one-path.md) such a read is refused on the first run, and `state.saved` gives the commit's value.

**Test.** The scenario of this name.
